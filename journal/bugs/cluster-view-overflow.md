# A token without any right froze cluster membership

- Ids: containment-4
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing rights and containment

## Symptom
After 400 queries whose comments looked like joins, no view could be published, and a restarted node never became ready.

## Cause
Nodes reported the dataset names that they guessed from a statement's text. The view bounded the number of joins and routes, but not their bytes.

## Fix
A guessed name is dropped unless the token can read it. A reader of all datasets can still invent names, and real ones can be long, so
`ViewPublisher` halves the joins, and then the least busy routes, until the view fits. Both only save time.

## Failed attempts
None.

## Cost
None measured. Invented names can displace real joins for five minutes, which costs only cache warmth.

## Tests
`MembershipTest.publishesMembersWhenJoinsAndRoutesExceedTheCatalogsLimit` failed without the fix. The reproduction holds.

# A generated lambda captures a column named `array_element`

- Ids: leads-3 (the LIKE ANY case)
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the leads of other testers

## Symptom

On the PostgreSQL port, `array_element LIKE ANY (...)` matched every row.

## Cause

The translation puts the user's expression into a lambda, whose parameter had that name. So did those of `array_remove`, `width_bucket` and others.

## Fix

Each such parameter starts with `lockstep_`, like the temporary tables of DML. A column with exactly such a name would still be captured.

## Failed attempts

None.

## Cost

None.

## Tests

`LambdaParameterTest.bindsAColumnInsideAGeneratedLambda` has the statement that failed without the fix. `leads_sql_cases.py` holds.

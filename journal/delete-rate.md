# Rate of deletes

**Problem.** Cleanup sent batches of 1,000 keys back to back. Hadoop's S3A documentation reports that S3 counts each key as a write (HADOOP-16823), and a prefix allows 3,500 writes a second,
so a backlog could throttle commits. Nothing here was measured on S3.

| Option | Verdict |
|---|---|
| A fixed 1,000 keys/s | One node deletes what all nodes write, about 1,300 PUTs a second at the reference load, so garbage could grow without bound |
| Only back off after a 503 on a delete | Commits are throttled as well by then, and the next batch causes it again |
| **Raise the rate slowly, and halve it when any request of the node is throttled** | Chosen. Cleanup runs on the sequencer's node, so it sees the 503s of commits. |

Batches have 250 keys. The rate starts at 2,000 keys/s, gains 5 with each batch, and stays between 500 and 20,000. Smaller deletes, such as probes, do not wait.

# A large object that was emptied around a cutover was saved as damage

Found by the chaos family `objects`, which failed on it in four runs.

**Cause.** A replica discards its content if the primary's row versions are later than its horizon, a transaction ID of the primary. After a cutover it had none for
one round, and judged by the content alone. An object that is emptied, or cut at a page's boundary, looks like one that has lost pages.

| Option | Assessment |
|---|---|
| Publish the target's next transaction ID at the proof | Not built. It is right for the former primary. A third replica that lags has yet to receive changes that the target wrote before that ID, and would save them all. The ID would also have to survive a restart. |
| Use the horizon that the target had as a replica | Not built. It fails for a replica that lags by more than its 10 to 20 s, and after each full scan. |
| **Use the new primary's `lagproof.copied_large_object`** | Chosen. It is durable, and has the state at the cutover. |

**Fix.** Until its first complete round, a replica discards its content if the object has a row version later than that of its row in that table, or if
that row has another digest than the replica. The former is a write since the cutover. The latter is a change before it, whose evidence the target examined.

**Cost.** One more index lookup for each fetched object. If the former primary was damaged before the target's initial copy, a replica that has been
stopped from before that damage until after the cutover discards its intact content.

**Test.** `TestReplicasTellAnEmptiedObjectFromDamageAroundACutover`.

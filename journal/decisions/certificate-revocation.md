# Revoking a reissued certificate

A certificate gives full control for ten years, and reissuing one left the old one valid.

| Option | Result |
|---|---|
| An X.509 revocation list | It needs the old serial number, but the documented way to reissue is to delete the certificate. |
| A list of the current serial number of each name | A host with an outdated list refuses the new certificate. |
| Comparing `NotBefore` | It depends on the issuing host's clock, and has a resolution of one second. |
| A generation in the common name, and a file with the lowest valid generation of each name (chosen) | Released certificates are generation 0. An outdated file refuses too little, never too much. |

Servers check each request, not each handshake, because pooled connections last for as long as they are used.

## etcd's dialer

The peer listener is ours, but etcd dials with its own transport, and a dialed peer sends raft messages on that stream.
A revoked key at a member's address therefore still took part. The transport accepts no verification function.

| Option | Assessment |
|---|---|
| `CRLFile` | Only etcd's listener reads it. |
| `AllowedHostnames`, with the generation as an alternative name | Released certificates have no name of their own there. |
| Probing each peer with our own client | The peer can answer the probe and etcd differently. |
| `AllowedCNs`, with the generation in the common name (chosen) | The list is fixed at the start and has no ranges, so it holds the next 100 generations, and etcd restarts when it changes. |

The generation was first in the subject's serial number, which that list does not see. An ordinary restart would wait
for the revoked member's status and so lose the quorum; this one resumes directly, because the disk is known to be
current. It also closes the revoked peer's open streams.

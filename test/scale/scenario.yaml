# The whole scenario: 200 GB a copy, 402 nodes, 120,000 changes/s and 9,000 sessions. The first host of each list has the
# hot shard, the last has one shard for the power loss, and the others have three. Give a source and the standbys of
# lost_hosts seven processors, a target six, a target's standby two, and every other host three or four.
shards: 65
database_hosts:
  onprem: [source0..22]
  onprem-standby: [source-standby0..22]
  cloud-a: [target0..22]
  cloud-a-standby: [target-standby0..22]
  cloud-b: [replica-b0..22]
  cloud-c: [replica-c0..22]
client_hosts: [client0..7]
coordinator_hosts: [coordinator0, coordinator1, coordinator2]
# The agents of source1 survive its loss, and those of source2 do not.
node_hosts: {source1: source-standby1}
lost_hosts: [source1, source2]
seeded_site: cloud-c
data_directory: /var/lib/lagproof-scale
password: replace-this-password
shipments: 1600000
documents: 127000
changes_per_second: 120000
connections: 9000
scans_per_transaction: 4
backlog_changes: 500000
hot_factor: 3
initdb_arguments: [--data-checksums]
postgres_settings:
  shared_buffers: 1GB
  max_connections: "1000"
  max_wal_size: 1GB
  max_slot_wal_keep_size: 2GB
  wal_keep_size: 256MB
  checkpoint_timeout: 15min
  default_toast_compression: lz4
set: [pacing.min_rate=32MiB]

# The full-size test: 210 GB a copy on 16 shards, 120,000 changes/s and 9,000 sessions. Give a source eight processors,
# a target six, a standby two, and every other host four.
shards: 16
database_hosts:
  onprem: [source0..15]
  onprem-standby: [source-standby0..15]
  cloud-a: [target0..15]
  cloud-a-standby: [target-standby0..15]
  cloud-b: [replica-b0..15]
  cloud-c: [replica-c0..15]
client_hosts: [client0..7]
coordinator_hosts: [coordinator0, coordinator1, coordinator2]
data_directory: /var/lib/lagproof-scale
password: replace-this-password
shipments: 20000000
documents: 300000
memory_limits: {onprem: 10GiB, cloud-a: 10GiB, cloud-b: 7GiB, cloud-c: 7GiB}
terminals: {reads_per_write: 0, two_row_percent: 100, sequences: 313, jobs: [partitions, sequences]}
changes_per_second: 120000
connections: 9000
scans_per_transaction: 1
hot_factor: 1
initdb_arguments: [--data-checksums]
postgres_settings: {shared_buffers: 1536MB, max_connections: "800", max_wal_size: 3GB, max_slot_wal_keep_size: 5GB, wal_keep_size: 2GB, checkpoint_timeout: 15min}

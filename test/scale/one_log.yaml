# The one-log test: one shard of 13 GB, with a host of eight processors for each primary, each replica and
# the source's standby.
shards: 1
database_hosts:
  onprem: [source]
  onprem-standby: [source-standby]
  cloud-a: [target]
  cloud-a-standby: [target-standby]
  cloud-b: [replica-b]
  cloud-c: [replica-c]
client_hosts: [client]
coordinator_hosts: [client, target-standby, replica-b]
node_hosts: {source: source-standby}
lost_hosts: [source]
data_directory: /var/lib/lagproof-scale
password: replace-this-password
shipments: 20000000
documents: 300000
memory_limits: {onprem: 10GiB, cloud-a: 10GiB, cloud-b: 7GiB, cloud-c: 7GiB}
terminals: {reads_per_write: 1, two_row_percent: 10, sequences: 5000, jobs: [partitions, sequences, long_transactions]}
changes_per_second: 7500
connections: 800
scans_per_transaction: 1
hot_factor: 1
initdb_arguments: [--data-checksums]
postgres_settings: {shared_buffers: 1536MB, max_connections: "1000", max_wal_size: 3GB, max_slot_wal_keep_size: 5GB, wal_keep_size: 2GB, checkpoint_timeout: 15min}

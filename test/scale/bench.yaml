# One empty shard with a host for each server, for `make bench BENCH_HOSTS=lagproof.yaml`.
shards: 1
database_hosts:
  onprem: [source]
  onprem-standby: [source-standby]
  cloud-a: [target]
  cloud-a-standby: [target-standby]
  cloud-b: [replica-b]
  cloud-c: [replica-c]
client_hosts: [client]
coordinator_hosts: [client, client, client]
data_directory: /var/lib/lagproof-bench
password: replace-this-password
scans_per_transaction: 1
hot_factor: 1
postgres_settings: {shared_buffers: 1GB, max_wal_size: 4GB, checkpoint_timeout: 30min, max_locks_per_transaction: 1024}
set: [repair.mode=manual]

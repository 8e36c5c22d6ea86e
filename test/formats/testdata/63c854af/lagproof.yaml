version: 1
source_site: onprem
secrets_directory: secrets
sites:
  - name: onprem
    durability: synchronous_standby
  - name: cloud-a
    durability: synchronous_standby
shards:
  - name: shard0
    database: billing
    copies:
      cloud-a: postgres://dba@db2.example/billing
      onprem: postgres://dba@db1.example/billing
nodes:
  - name: onprem-gateway
    site: onprem
    roles: [gateway]
    address: 127.0.0.1:21391
    data_directory: data/onprem-gateway
    monitoring_address: 127.0.0.1:11631
    gateway_address: 127.0.0.1:65233
    read_address: 127.0.0.1:21807
  - name: onprem-0
    site: onprem
    roles: [agent, log_store]
    shard: shard0
    address: 127.0.0.1:23179
    data_directory: data/onprem-0
    monitoring_address: 127.0.0.1:15343
  - name: cloud-a-gateway
    site: cloud-a
    roles: [gateway]
    address: 127.0.0.1:30347
    data_directory: data/cloud-a-gateway
    monitoring_address: 127.0.0.1:64891
    gateway_address: 127.0.0.1:10117
    read_address: 127.0.0.1:24321
  - name: cloud-a-0
    site: cloud-a
    roles: [agent, log_store]
    shard: shard0
    address: 127.0.0.1:26901
    data_directory: data/cloud-a-0
    monitoring_address: 127.0.0.1:23679
  - name: cloud-a-coordinator
    site: cloud-a
    roles: [coordinator]
    address: 127.0.0.1:61331
    data_directory: data/cloud-a-coordinator
    monitoring_address: 127.0.0.1:11543
    etcd_peer_address: 127.0.0.1:22033
schema:
  exclude: []
  allow_all_tables_publications: false
  allow_privileged_functions: false
  allow_unlimited_slot_size: false
  pg_dump: pg_dump
  lock_timeout: 50ms
  max_lock_timeout: 5s
  lock_retry_timeout: 1m0s
  index_workers: 4
  index_memory: 256MiB
log:
  max_size: 64GiB
  replica_size: 256MiB
  missing_store_timeout: 5m0s
  on_diverged_primary: fence
copy:
  workers: 8
  chunk_size: 32MiB
  round_duration: 1m0s
  rate: 0B
  read_standbys: true
apply:
  batch_size: 10000
  batch_bytes: 16MiB
  connections: 8
  max_lock_wait: 30s
verify:
  checkpoint_interval: 1s
  max_checkpoint_age: 1h0m0s
  history_retention: 72h0m0s
scrub:
  max_age: 168h0m0s
  interval: 1m0s
  rate: 0B
  foreground_rate: 0B
  workers: 8
repair:
  mode: auto
  rate: 32MiB
  max_concurrency: 8
  max_rewrite_size: 1GiB
pacing:
  min_rate: 8MiB
cutover:
  max_lag: 5s
  max_pause: 2s
  direct_write_window: 5s
  allow_direct_writers: false
gateway:
  pool_mode: session
  pool_size: 32
  max_clients: 16000
  queue_timeout: 1m0s
  drain_timeout: 10s
  max_staleness: 10s
  read_timeout: 5s
  require_tls: remote

# The full-size test: 210 GB a copy on 16 shards, 120,000 changes/s and 9,000 sessions. Give a source eight processors,
# a target six, a standby two, and every other host four.
shards: 16
database_hosts:
  onprem: [source0, source1, source2, source3, source4, source5, source6, source7, source8, source9, source10, source11, source12, source13, source14, source15]
  onprem-standby: [source-standby0, source-standby1, source-standby2, source-standby3, source-standby4, source-standby5, source-standby6, source-standby7, source-standby8, source-standby9, source-standby10, source-standby11, source-standby12, source-standby13, source-standby14, source-standby15]
  cloud-a: [target0, target1, target2, target3, target4, target5, target6, target7, target8, target9, target10, target11, target12, target13, target14, target15]
  cloud-a-standby: [target-standby0, target-standby1, target-standby2, target-standby3, target-standby4, target-standby5, target-standby6, target-standby7, target-standby8, target-standby9, target-standby10, target-standby11, target-standby12, target-standby13, target-standby14, target-standby15]
  cloud-b: [replica-b0, replica-b1, replica-b2, replica-b3, replica-b4, replica-b5, replica-b6, replica-b7, replica-b8, replica-b9, replica-b10, replica-b11, replica-b12, replica-b13, replica-b14, replica-b15]
  cloud-c: [replica-c0, replica-c1, replica-c2, replica-c3, replica-c4, replica-c5, replica-c6, replica-c7, replica-c8, replica-c9, replica-c10, replica-c11, replica-c12, replica-c13, replica-c14, replica-c15]
client_hosts: [client0, client1, client2, client3, client4, client5, client6, client7]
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

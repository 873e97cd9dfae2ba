# One member of the database "shop", for Patroni 3.3 or later. docs/postgresql.md describes the set-up.
scope: shop
name: db-1

tags:
  # A standby that streams from the primary would show rows that a failover abandons.
  nostream: true

restapi:
  listen: db-1.example.com:8008
  connect_address: db-1.example.com:8008

etcd3:
  hosts: etcd.example.com:2379

bootstrap:
  dcs:
    ttl: 20
    loop_wait: 2
    retry_timeout: 5
    # No limit: `failover` makes any standby replay every committed record first, and the primary's LSN includes unconfirmed WAL.
    maximum_lag_on_failover: 9223372036854775807
    # Patroni would drop walbroker's slots.
    ignore_slots:
      - type: physical
    postgresql:
      use_slots: false
      use_pg_rewind: true
      parameters:
        wal_retrieve_retry_interval: 1s

postgresql:
  listen: db-1.example.com:5432
  connect_address: db-1.example.com:5432
  data_dir: /var/lib/postgresql/data
  bin_dir: /usr/lib/postgresql/bin
  pgpass: /var/lib/postgresql/patroni.pgpass
  authentication:
    superuser: { username: postgres, password: PASSWORD }
    replication: { username: postgres, password: PASSWORD }
  # It seals the timeline, promotes this server, and moves the gateways to it. If it fails, Patroni gives up the lock.
  pre_promote: >-
    walbroker postgres failover shop --profile /etc/walbroker/admin.toml --pg-host db-1.example.com --pg-port 5432
    --pg-password-file /etc/walbroker/password --pg-root-certificate /etc/walbroker/postgres-ca.pem
  recovery_conf:
    restore_command: >-
      walbroker postgres restore-wal shop %f %p --timeout 1day --profile /etc/walbroker/admin.toml

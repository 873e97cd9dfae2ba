# One member of the database "shop". docs/postgresql.md describes the set-up.
scope: shop
name: db-1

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
    # `failover` makes any standby replay every committed record first.
    maximum_lag_on_failover: 0
    # Patroni would drop walbroker's slots.
    ignore_slots:
      - type: physical
    postgresql:
      use_slots: false
      use_pg_rewind: true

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
    # Patroni's standbys stream from the primary. This supplies the committed WAL that they have missed.
    restore_command: >-
      walbroker postgres restore-wal shop %f %p --allow-streaming --timeout 1day --profile /etc/walbroker/admin.toml
  callbacks:
    # A former primary that needs no pg_rewind keeps its slot, which would retain all WAL.
    on_start: &drop_slots >-
      sh -c "psql -X -U postgres -p 5432 -c \"SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
      WHERE pg_is_in_recovery() AND slot_name ~ '^walbroker_[0-9a-f]{32}'\""
    on_role_change: *drop_slots

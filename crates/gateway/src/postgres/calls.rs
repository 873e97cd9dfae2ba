//! The `Databases` service.

use futures::{StreamExt, stream};
use tonic::{Request, Response, Status};
use walbroker_catalog::{CatalogError, DatabaseServer};
use walbroker_client::internal::connect_with_pins;
use walbroker_client::{Client, ClientError, StoreError};
use walbroker_core::{CatalogVersion, TenantId};
use walbroker_postgres::{
    APPLICATION_NAME, DatabaseStatus, PostgresError, TimelineSettings, detach_database,
    initialize_database, list_databases,
};
use walbroker_proto::v1::databases_server::{Databases, DatabasesServer};
use walbroker_proto::v1::{
    AddDatabaseRequest, AddDatabaseResponse, Database, ListDatabasesRequest, RemoveDatabaseRequest,
    RemoveDatabaseResponse,
};
use walbroker_proto::{Identity, Transport, format_error_chain};

use crate::GatewaySettings;
use crate::service::ResponseStream;

pub(crate) struct DatabaseService {
    settings: GatewaySettings,
    transport: Transport,
}

pub(crate) fn create_service(
    settings: GatewaySettings,
    transport: Transport,
) -> DatabasesServer<DatabaseService> {
    DatabasesServer::new(DatabaseService {
        settings,
        transport,
    })
}

impl DatabaseService {
    /// Each call has its own client, whose catalog forgets afterwards what the call has listed.
    async fn admit_call<T>(&self, request: Request<T>) -> Result<(Client, T), Status> {
        let (transport, timeout) = (&self.transport, self.settings.timeout);
        let identity = transport.get_identity(&request)?;
        if !matches!(identity, Identity::Admin | Identity::Unrestricted) {
            return Err(Status::permission_denied(format!(
                "the certificate of {identity} may not manage databases"
            )));
        }
        let catalog = connect_with_pins(
            transport,
            &self.settings.nodes,
            Default::default(),
            None,
            timeout,
        );
        let client = Client::new(
            transport.clone(),
            catalog.await.map_err(convert_error)?,
            timeout,
        );
        Ok((client, request.into_inner()))
    }
}

#[tonic::async_trait]
impl Databases for DatabaseService {
    type ListDatabasesStream = ResponseStream<Database>;

    async fn add_database(
        &self,
        request: Request<AddDatabaseRequest>,
    ) -> Result<Response<AddDatabaseResponse>, Status> {
        let (client, request) = self.admit_call(request).await?;
        let postgres = &self.settings.postgres;
        if request.host.is_empty()
            || request.user.is_empty()
            || !(1..=65535).contains(&request.port)
        {
            return Err(Status::invalid_argument(
                "host and user must be set, and port must be from 1 to 65535",
            ));
        }
        if request.use_tls && postgres.pg_root_certificate.is_none() {
            return Err(Status::failed_precondition(
                "use_tls needs the gateway's setting pg_root_certificate",
            ));
        }
        let server = DatabaseServer {
            pool: postgres.pg_pool.clone(),
            host: request.host,
            port: request.port,
            user: request.user,
            application_name: APPLICATION_NAME.to_owned(),
            has_tls: request.use_tls,
            allows_plaintext: request.allow_plaintext,
            allows_missing_module: request.allow_missing_module,
        };
        let settings = TimelineSettings {
            consumer: None,
            tenant: TenantId(request.tenant),
            predecessor: None,
            branch: request.branch,
            independent: request.independent,
        };
        let primary = postgres.build_primary(&request.name, server);
        let initialization = initialize_database(
            &client,
            &primary,
            &settings,
            &request.name,
            Some(&postgres.pg_pool),
            request.base_version.map(CatalogVersion),
        );
        let (spec, _) = initialization.await.map_err(convert_error)?;
        let timeline = spec.id.to_string();
        Ok(Response::new(AddDatabaseResponse { timeline }))
    }

    async fn remove_database(
        &self,
        request: Request<RemoveDatabaseRequest>,
    ) -> Result<Response<RemoveDatabaseResponse>, Status> {
        let (client, request) = self.admit_call(request).await?;
        detach_database(
            &client,
            &request.name,
            request.base_version.map(CatalogVersion),
        )
        .await
        .map_err(convert_error)?;
        Ok(Response::new(RemoveDatabaseResponse {}))
    }

    async fn list_databases(
        &self,
        request: Request<ListDatabasesRequest>,
    ) -> Result<Response<Self::ListDatabasesStream>, Status> {
        let (client, request) = self.admit_call(request).await?;
        let listing = list_databases(&client, &request.names, self.settings.timeout);
        let databases = listing.await.map_err(convert_error)?.into_iter();
        Ok(Response::new(
            stream::iter(databases.map(convert_status).map(Ok)).boxed(),
        ))
    }
}

fn convert_status(status: DatabaseStatus) -> Database {
    Database {
        name: status.database.name,
        tenant: status.tenant.0,
        timeline: status.database.timeline.to_string(),
        state: status.state.to_owned(),
        gateway: status.gateway.map(|id| id.0),
        lag_bytes: status.lag_bytes,
        error: status.error,
        start_lsn: status.start_lsn.0,
        commit_lsn: status.commit_lsn.map(|lsn| lsn.0),
        backups: status
            .backups
            .into_iter()
            .map(|hold| (hold.name, hold.lsn.0))
            .collect(),
    }
}

fn convert_error(error: impl Into<PostgresError>) -> Status {
    let error = error.into();
    let message = format_error_chain(&error);
    match error {
        PostgresError::Client(ClientError::Store(cause))
            if matches!(*cause, StoreError::EntryChanged(_)) =>
        {
            crate::failures::convert_error(ClientError::Store(cause)).into()
        }
        PostgresError::Client(ClientError::Catalog(CatalogError::UnknownDatabase(_))) => {
            Status::not_found(message)
        }
        PostgresError::Client(ClientError::Catalog(
            CatalogError::InvalidDatabaseName { .. } | CatalogError::InvalidName { .. },
        )) => Status::invalid_argument(message),
        PostgresError::CreationPending { cause, .. } | PostgresError::LinkPending { cause, .. }
            if cause.is_transient() =>
        {
            Status::unavailable(message)
        }
        error if error.is_transient() => Status::unavailable(message),
        _ => Status::failed_precondition(message),
    }
}

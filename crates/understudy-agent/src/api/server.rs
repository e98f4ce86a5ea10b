//! The HTTPS listener, and the bounds on its connections.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::{BoxError, Router};
use hyper::rt::Executor;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::context::TokioContext;
use understudy_network::accept::{EvictableSlot, EvictingListener};

use super::ApiState;
use super::routes::create_router;

const WORKER_THREAD_COUNT: usize = 4;
/// One connection from each agent of the largest fleet, and as many from operators. A further
/// connection stays among the anonymous ones.
const MAX_AUTHENTICATED_CONNECTION_COUNT: usize = 2048;
/// The bound on connections that have not presented the token. The oldest is closed on overflow.
const MAX_ANONYMOUS_CONNECTION_COUNT: usize = 1024;
/// An anonymous HTTP/2 connection gets a GOAWAY frame after this many requests, and is closed after
/// twice as many. That bounds its unread responses, which HTTP/1 limits to one.
const MAX_ANONYMOUS_REQUEST_COUNT: usize = 64;
/// Further requests on one HTTP/2 connection wait in the client.
const MAX_STREAMS_PER_CONNECTION: u32 = 4096;
/// The bound on the head of an HTTP/1 request. A larger one gets the status 431.
const MAX_HTTP1_BUFFER_BYTES: usize = 64 << 10;
/// The limit on a TLS handshake and on the headers of an HTTP/1 request.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(30);

/// Polls connections and requests on the threads of the API, so that no claim or transfer waits behind
/// them. The tasks and sockets that a handler creates belong to the runtime of the agent, since some
/// outlive the request: a connection to an arbiter shard also carries claims.
#[derive(Clone)]
struct ApiExecutor {
    api_runtime: Handle,
    agent_runtime: Handle,
}

impl<F: Future<Output = ()> + Send + 'static> Executor<F> for ApiExecutor {
    fn execute(&self, future: F) {
        self.api_runtime.spawn(TokioContext::new(future, self.agent_runtime.clone()));
    }
}

/// What the requests of one connection have shown.
#[derive(Default)]
struct RequestHistory {
    has_token: bool,
    http2_request_count: usize,
}

struct Server {
    state: Arc<ApiState>,
    router: Router,
    acceptor: TlsAcceptor,
    executor: ApiExecutor,
    authenticated_slots: Semaphore,
}

/// Serves the API on `listener`, on threads of its own, until the process exits. It must be called
/// within the runtime of the agent.
pub fn start_api_server(
    listener: TcpListener,
    tls: Arc<rustls::ServerConfig>,
    state: Arc<ApiState>,
) -> io::Result<()> {
    // The limit binds both ends of each connection, so no client depends on path MTU discovery.
    socket2::SockRef::from(&listener).set_tcp_mss(understudy_protocol::sink::BASE_SEGMENT_BYTES)?;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(WORKER_THREAD_COUNT).thread_name("api-worker").enable_all();
    let runtime = Box::leak(Box::new(builder.build()?));
    let server = Arc::new(Server {
        router: create_router(state.clone()),
        state,
        acceptor: TlsAcceptor::from(tls),
        executor: ApiExecutor {
            api_runtime: runtime.handle().clone(),
            agent_runtime: Handle::current(),
        },
        authenticated_slots: Semaphore::new(MAX_AUTHENTICATED_CONNECTION_COUNT),
    });
    let _context = runtime.enter();
    let listener = TcpListener::from_std(listener.into_std()?)?;
    runtime.spawn(server.accept_connections(listener));
    Ok(())
}

impl Server {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let mut listener = EvictingListener::new(listener, MAX_ANONYMOUS_CONNECTION_COUNT);
        loop {
            let (stream, source, slot) = listener.accept_connection().await;
            let server = self.clone();
            self.executor.execute(async move {
                let (history, history_receiver) = watch::channel(RequestHistory::default());
                let result = tokio::select! {
                    result = server.serve_connection(stream, history) => result,
                    error = server.wait_for_excess(slot, history_receiver) => Err(error),
                };
                if let Err(error) = result {
                    tracing::debug!(%source, %error, "API connection failed");
                }
            });
        }
    }

    /// Returns the bound for which a connection with `history` must be closed.
    async fn wait_for_excess(
        &self,
        slot: EvictableSlot,
        mut history: watch::Receiver<RequestHistory>,
    ) -> BoxError {
        let authenticate = async {
            let is_decided = |it: &RequestHistory| {
                it.has_token || it.http2_request_count > 2 * MAX_ANONYMOUS_REQUEST_COUNT
            };
            let has_token = history.wait_for(is_decided).await.is_ok_and(|it| it.has_token);
            if has_token { self.authenticated_slots.acquire().await.ok() } else { None }
        };
        let permit = tokio::select! {
            () = slot.wait_for_eviction() => return "too many anonymous connections".into(),
            permit = authenticate => permit,
        };
        match permit {
            Some(_permit) => std::future::pending().await,
            None => "too many requests without a token".into(),
        }
    }

    async fn serve_connection(
        &self,
        stream: TcpStream,
        history: watch::Sender<RequestHistory>,
    ) -> Result<(), BoxError> {
        stream.set_nodelay(true)?;
        let stream = timeout(HANDSHAKE_TIMEOUT, self.acceptor.accept(stream)).await??;
        // Choosing by ALPN puts a client that sends nothing under one of the timeouts.
        let builder = Builder::new(self.executor.clone());
        let is_http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
        let mut builder = if is_http2 { builder.http2_only() } else { builder.http1_only() };
        builder
            .http1()
            .timer(TokioTimer::new())
            .header_read_timeout(HANDSHAKE_TIMEOUT)
            .max_buf_size(MAX_HTTP1_BUFFER_BYTES);
        builder
            .http2()
            .timer(TokioTimer::new())
            .keep_alive_interval(KEEP_ALIVE_INTERVAL)
            // A client cancels the health probe of each request that has been answered. Beyond this
            // limit, 20 by default, the connection would be closed with all its other requests.
            .max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize)
            .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION);
        let router = TowerToHyperService::new(self.router.clone());
        let service = service_fn(|request: hyper::Request<_>| {
            if !history.borrow().has_token {
                history.send_modify(|history| {
                    history.has_token = self.state.has_known_token(request.headers());
                    history.http2_request_count += usize::from(is_http2);
                });
            }
            router.call(request)
        });
        let mut connection =
            std::pin::pin!(builder.serve_connection(TokioIo::new(stream), service));
        let mut history_receiver = history.subscribe();
        let is_exhausted = |it: &RequestHistory| {
            !it.has_token && it.http2_request_count >= MAX_ANONYMOUS_REQUEST_COUNT
        };
        tokio::select! {
            result = &mut connection => return result,
            _ = history_receiver.wait_for(is_exhausted) => {}
        }
        connection.as_mut().graceful_shutdown();
        connection.await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_request_occupies_no_thread_of_the_agent_and_its_tasks_none_of_the_api() {
        let [api_runtime, agent_runtime] = ["api", "agent"].map(|name| {
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            builder.worker_threads(1).thread_name(name).build().unwrap()
        });
        let executor = ApiExecutor {
            api_runtime: api_runtime.handle().clone(),
            agent_runtime: agent_runtime.handle().clone(),
        };
        let get_thread_name = || std::thread::current().name().unwrap().to_owned();
        let (sender, thread_names) = mpsc::channel();
        executor.execute(async move {
            let task_thread = tokio::spawn(async move { get_thread_name() }).await.unwrap();
            sender.send([get_thread_name(), task_thread]).unwrap();
        });
        assert_eq!(thread_names.recv().unwrap(), ["api", "agent"]);
    }
}

//! The messages and fields of etcd's `rpc.proto` and `kv.proto` that this client uses.

use prost::{Message, Oneof};

/// A request message, with its method and response.
pub(super) trait Method: Message + Clone + 'static {
    const PATH: &'static str;
    /// Whether the request changes nothing, so that it may reach a member of an unknown cluster.
    const IS_READ_ONLY: bool = false;
    type Response: Message + Default + 'static;

    fn get_header(response: &Self::Response) -> &ResponseHeader;
}

#[derive(Clone, Copy, Message)]
pub(super) struct ResponseHeader {
    #[prost(uint64, tag = "1")]
    pub cluster_id: u64,
    #[prost(uint64, tag = "2")]
    pub member_id: u64,
    #[prost(int64, tag = "3")]
    pub revision: i64,
    #[prost(uint64, tag = "4")]
    pub raft_term: u64,
}

#[derive(Clone, Message)]
pub(super) struct KeyValue {
    #[prost(bytes = "vec", tag = "1")]
    pub key: Vec<u8>,
    #[prost(int64, tag = "3")]
    pub mod_revision: i64,
    #[prost(bytes = "vec", tag = "5")]
    pub value: Vec<u8>,
    #[prost(int64, tag = "6")]
    pub lease: i64,
}

#[derive(Clone, Message)]
pub(super) struct RangeRequest {
    #[prost(bytes = "vec", tag = "1")]
    pub key: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    pub range_end: Vec<u8>,
    #[prost(int64, tag = "3")]
    pub limit: i64,
    #[prost(bool, tag = "7")]
    pub serializable: bool,
    #[prost(bool, tag = "8")]
    pub keys_only: bool,
    #[prost(bool, tag = "9")]
    pub count_only: bool,
    #[prost(int64, tag = "10")]
    pub min_mod_revision: i64,
}

impl RangeRequest {
    /// Creates a linearizable read of `key` that returns no value.
    pub(super) fn create_check(key: Vec<u8>) -> Self {
        Self { key, count_only: true, ..Default::default() }
    }
}

impl Method for RangeRequest {
    const PATH: &'static str = "/etcdserverpb.KV/Range";
    const IS_READ_ONLY: bool = true;
    type Response = RangeResponse;

    fn get_header(response: &Self::Response) -> &ResponseHeader {
        &response.header
    }
}

#[derive(Clone, Message)]
pub(super) struct RangeResponse {
    #[prost(message, required, tag = "1")]
    pub header: ResponseHeader,
    #[prost(message, repeated, tag = "2")]
    pub kvs: Vec<KeyValue>,
    #[prost(bool, tag = "3")]
    pub more: bool,
    #[prost(int64, tag = "4")]
    pub count: i64,
}

#[derive(Clone, Message)]
pub(super) struct PutRequest {
    #[prost(bytes = "vec", tag = "1")]
    pub key: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    pub value: Vec<u8>,
    #[prost(int64, tag = "3")]
    pub lease: i64,
}

#[derive(Clone, Message)]
pub(super) struct DeleteRangeRequest {
    #[prost(bytes = "vec", tag = "1")]
    pub key: Vec<u8>,
}

pub(super) const COMPARE_RESULT_EQUAL: i32 = 0;
pub(super) const COMPARE_RESULT_GREATER: i32 = 1;
pub(super) const COMPARE_RESULT_LESS: i32 = 2;
pub(super) const COMPARE_TARGET_MOD: i32 = 2;
pub(super) const COMPARE_TARGET_VALUE: i32 = 3;

#[derive(Clone, Message)]
pub(super) struct Compare {
    #[prost(int32, tag = "1")]
    pub result: i32,
    #[prost(int32, tag = "2")]
    pub target: i32,
    #[prost(bytes = "vec", tag = "3")]
    pub key: Vec<u8>,
    #[prost(oneof = "Operand", tags = "6, 7")]
    pub operand: Option<Operand>,
}

#[derive(Clone, Oneof)]
pub(super) enum Operand {
    #[prost(int64, tag = "6")]
    ModRevision(i64),
    #[prost(bytes = "vec", tag = "7")]
    Value(Vec<u8>),
}

#[derive(Clone, Message)]
pub(super) struct RequestOp {
    #[prost(oneof = "Operation", tags = "1, 2, 3, 4")]
    pub request: Option<Operation>,
}

#[derive(Clone, Oneof)]
pub(super) enum Operation {
    #[prost(message, tag = "1")]
    Range(RangeRequest),
    #[prost(message, tag = "2")]
    Put(PutRequest),
    #[prost(message, tag = "3")]
    DeleteRange(DeleteRangeRequest),
    #[prost(message, tag = "4")]
    Txn(TxnRequest),
}

impl From<Operation> for RequestOp {
    fn from(operation: Operation) -> Self {
        Self { request: Some(operation) }
    }
}

/// A oneof upstream. Both fields are absent in the response to a put or a delete.
#[derive(Clone, Message)]
pub(super) struct ResponseOp {
    #[prost(message, optional, tag = "1")]
    pub range: Option<RangeResponse>,
    #[prost(message, optional, tag = "4")]
    pub txn: Option<TxnResponse>,
}

#[derive(Clone, Message)]
pub(super) struct TxnRequest {
    #[prost(message, repeated, tag = "1")]
    pub compare: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    pub success: Vec<RequestOp>,
    #[prost(message, repeated, tag = "3")]
    pub failure: Vec<RequestOp>,
}

impl Method for TxnRequest {
    const PATH: &'static str = "/etcdserverpb.KV/Txn";
    type Response = TxnResponse;

    fn get_header(response: &Self::Response) -> &ResponseHeader {
        &response.header
    }
}

#[derive(Clone, Message)]
pub(super) struct TxnResponse {
    #[prost(message, required, tag = "1")]
    pub header: ResponseHeader,
    #[prost(bool, tag = "2")]
    pub succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    pub responses: Vec<ResponseOp>,
}

#[derive(Clone, Message)]
pub(super) struct LeaseGrantRequest {
    #[prost(int64, tag = "1")]
    pub ttl: i64,
}

impl Method for LeaseGrantRequest {
    const PATH: &'static str = "/etcdserverpb.Lease/LeaseGrant";
    type Response = LeaseResponse;

    fn get_header(response: &Self::Response) -> &ResponseHeader {
        &response.header
    }
}

#[derive(Clone, Message)]
pub(super) struct LeaseKeepAliveRequest {
    #[prost(int64, tag = "1")]
    pub id: i64,
}

/// A bidirectional stream upstream. With one message each way, it equals a unary call on the wire.
impl Method for LeaseKeepAliveRequest {
    const PATH: &'static str = "/etcdserverpb.Lease/LeaseKeepAlive";
    type Response = LeaseResponse;

    fn get_header(response: &Self::Response) -> &ResponseHeader {
        &response.header
    }
}

/// The common fields of `LeaseGrantResponse` and `LeaseKeepAliveResponse`.
#[derive(Clone, Message)]
pub(super) struct LeaseResponse {
    #[prost(message, required, tag = "1")]
    pub header: ResponseHeader,
    #[prost(int64, tag = "2")]
    pub id: i64,
    /// 0 if the lease has expired.
    #[prost(int64, tag = "3")]
    pub ttl: i64,
}

#[derive(Clone, Message)]
pub(super) struct MemberListRequest {}

impl Method for MemberListRequest {
    const PATH: &'static str = "/etcdserverpb.Cluster/MemberList";
    const IS_READ_ONLY: bool = true;
    type Response = MemberListResponse;

    fn get_header(response: &Self::Response) -> &ResponseHeader {
        &response.header
    }
}

#[derive(Clone, Message)]
pub(super) struct MemberListResponse {
    #[prost(message, required, tag = "1")]
    pub header: ResponseHeader,
    #[prost(message, repeated, tag = "2")]
    pub members: Vec<MemberEntry>,
}

/// `Member` upstream.
#[derive(Clone, Message)]
pub(super) struct MemberEntry {
    #[prost(string, repeated, tag = "3")]
    pub peer_urls: Vec<String>,
    #[prost(string, repeated, tag = "4")]
    pub client_urls: Vec<String>,
}

#[derive(Clone, Message)]
pub(super) struct StatusRequest {}

impl Method for StatusRequest {
    const PATH: &'static str = "/etcdserverpb.Maintenance/Status";
    const IS_READ_ONLY: bool = true;
    type Response = StatusResponse;

    fn get_header(response: &Self::Response) -> &ResponseHeader {
        &response.header
    }
}

#[derive(Clone, Message)]
pub(super) struct StatusResponse {
    #[prost(message, required, tag = "1")]
    pub header: ResponseHeader,
    /// 0 if the member knows no leader.
    #[prost(uint64, tag = "4")]
    pub leader: u64,
    #[prost(uint64, tag = "6")]
    pub raft_term: u64,
    /// It includes the alarms of the whole cluster.
    #[prost(string, repeated, tag = "8")]
    pub errors: Vec<String>,
    #[prost(bool, tag = "10")]
    pub is_learner: bool,
}

impl StatusResponse {
    pub(super) fn has_space_alarm(&self) -> bool {
        self.errors.iter().any(|error| error.contains("NOSPACE"))
    }

    /// Returns the term of the member if it is the leader.
    pub(super) fn get_leader_term(&self) -> Option<u64> {
        (self.leader == self.header.member_id).then_some(self.raft_term)
    }
}

pub(super) const ALARM_TYPE_NOSPACE: i32 = 1;

/// With the default action and type, it lists all alarms.
#[derive(Clone, Message)]
pub(super) struct AlarmRequest {}

impl Method for AlarmRequest {
    const PATH: &'static str = "/etcdserverpb.Maintenance/Alarm";
    const IS_READ_ONLY: bool = true;
    type Response = AlarmResponse;

    fn get_header(response: &Self::Response) -> &ResponseHeader {
        &response.header
    }
}

#[derive(Clone, Message)]
pub(super) struct AlarmResponse {
    #[prost(message, required, tag = "1")]
    pub header: ResponseHeader,
    #[prost(message, repeated, tag = "2")]
    pub alarms: Vec<AlarmMember>,
}

#[derive(Clone, Message)]
pub(super) struct AlarmMember {
    #[prost(int32, tag = "2")]
    pub alarm: i32,
}

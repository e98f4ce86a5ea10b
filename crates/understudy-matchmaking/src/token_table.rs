//! The scoped tokens of a cluster. It does no I/O.
//!
//! An entry only changes from valid to revoked, so two copies of the table merge without any order. Each
//! agent merges its copy into the arbiter's, which therefore forgets a revocation only together with all agents.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_operator::api::{ApiError, CreateTokenRequest, ErrorCode, TokenInfo, TokenScope};
use understudy_protocol::records::StoredRecord;
use understudy_protocol::time::WallTime;

/// The bound on valid and revoked tokens together. With it, the table has at most half the size of a record.
const MAX_TOKEN_COUNT: usize = 512;
/// An entry stays this long after its expiry, since the clock of another host may be behind.
const EXPIRY_MARGIN: Duration = Duration::from_hours(24);
const ID_LENGTH: usize = 16;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Grant {
    name: String,
    scope: TokenScope,
    expires_at: WallTime,
    is_revoked: bool,
}

/// The tokens by their hashes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenTable(BTreeMap<String, Grant>);

impl StoredRecord for TokenTable {
    const KEY_PREFIX: &'static str = "tokens";
}

fn compute_token_hash(token: &str) -> String {
    hex::encode(&blake3::hash(token.as_bytes()).as_bytes()[..16])
}

fn describe_token(hash: &str, grant: &Grant) -> TokenInfo {
    TokenInfo {
        name: grant.name.clone(),
        id: hash.chars().take(ID_LENGTH).collect(),
        scope: grant.scope,
        expires_at: grant.expires_at.into(),
        is_revoked: grant.is_revoked,
    }
}

impl TokenTable {
    /// Returns the scope of `token`, unless it is unknown, revoked or expired.
    pub fn find_scope(&self, token: &str, now: WallTime) -> Option<TokenScope> {
        let grant = self.0.get(&compute_token_hash(token))?;
        (!grant.is_revoked && now < grant.expires_at).then_some(grant.scope)
    }

    /// Returns the tokens that have not expired, sorted by name.
    pub fn list_tokens(&self, now: WallTime) -> Vec<TokenInfo> {
        let grants = self.0.iter().filter(|(_, grant)| now < grant.expires_at);
        let mut tokens = Vec::from_iter(grants.map(|(hash, grant)| describe_token(hash, grant)));
        tokens.sort_by_key(|token| (token.name.clone(), token.is_revoked));
        tokens
    }

    /// Returns the part of the table that an agent keeps on its disk. A disk can be old, so it holds no valid token.
    #[must_use]
    pub fn select_revocations(&self) -> Self {
        Self(self.0.clone().into_iter().filter(|(_, grant)| grant.is_revoked).collect())
    }

    /// Adds the tokens and the revocations of `other`.
    pub fn merge_table(&mut self, other: &Self, now: WallTime) {
        for (hash, grant) in &other.0 {
            if let Some(own_grant) = self.0.get_mut(hash) {
                own_grant.is_revoked |= grant.is_revoked;
            } else if now < grant.expires_at + EXPIRY_MARGIN {
                self.0.insert(hash.clone(), grant.clone());
            }
        }
    }

    /// Adds the token of `request`, unless an earlier copy of that has.
    pub fn create_token(
        &mut self,
        request: &CreateTokenRequest,
        now: WallTime,
    ) -> Result<TokenInfo, ApiError> {
        let (hash, CreateTokenRequest { name, scope, .. }) =
            (compute_token_hash(&request.token), request);
        if let Some(grant) = self.0.get(&hash) {
            if grant.name == *name && self.find_scope(&request.token, now) == Some(*scope) {
                return Ok(describe_token(&hash, grant));
            }
            return Err(ErrorCode::Conflict.create_error("this token has been used before"));
        }
        self.0.retain(|_, grant| now < grant.expires_at + EXPIRY_MARGIN);
        if self.list_tokens(now).iter().any(|token| token.name == *name && !token.is_revoked) {
            let message =
                format!("token {name} exists; `understudy token revoke {name}` frees its name");
            return Err(ErrorCode::NameTaken.create_error(message));
        }
        if self.0.len() >= MAX_TOKEN_COUNT {
            return Err(ErrorCode::InvalidRequest.create_error(format!(
                "a cluster has at most {MAX_TOKEN_COUNT} tokens, and each counts until a day after its \
                 expiry, also if it is revoked"
            )));
        }
        let expires_at = now + Duration::from_secs(request.get_lifetime_seconds().into());
        let grant = Grant { name: name.clone(), scope: *scope, expires_at, is_revoked: false };
        Ok(describe_token(&hash, self.0.entry(hash.clone()).or_insert(grant)))
    }

    /// Revokes the tokens with `name`, or only the one with `id`.
    pub fn revoke_token(&mut self, name: &str, id: Option<&str>) -> Result<(), ApiError> {
        let grants = self.0.iter_mut().filter(|(hash, grant)| {
            grant.name == name && id.is_none_or(|id| hash.get(..ID_LENGTH) == Some(id))
        });
        let grants = Vec::from_iter(grants);
        if grants.is_empty() {
            return Err(ErrorCode::NotFound.create_error(format!("token {name} does not exist")));
        }
        grants.into_iter().for_each(|(_, grant)| grant.is_revoked = true);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: WallTime = WallTime(0);

    fn create_request(name: &str) -> CreateTokenRequest {
        CreateTokenRequest::new(name.into(), TokenScope::Matchmaker, Some(60))
    }

    #[test]
    fn no_earlier_copy_and_no_repeated_request_brings_a_revoked_token_back() {
        let (mut table, request) = (TokenTable::default(), create_request("lobby"));
        let token = table.create_token(&request, NOW).unwrap();
        assert_eq!(table.create_token(&request, WallTime(5)), Ok(token.clone()));
        assert_eq!(
            table.create_token(&create_request("lobby"), NOW).unwrap_err().code,
            ErrorCode::NameTaken
        );
        assert_eq!(table.find_scope(&request.token, NOW), Some(TokenScope::Matchmaker));
        assert_eq!(table.find_scope(&request.token, NOW + Duration::from_secs(60)), None);
        let backup = table.clone();

        table.revoke_token("lobby", Some(&token.id)).unwrap();
        assert_eq!(table.create_token(&request, NOW).unwrap_err().code, ErrorCode::Conflict);
        let successor = create_request("lobby");
        table.create_token(&successor, NOW).unwrap();
        table.revoke_token("lobby", Some(&token.id)).unwrap();
        assert!(table.find_scope(&successor.token, NOW).is_some());
        let disk = table.select_revocations();
        for (mut first, second) in [(disk.clone(), &backup), (backup.clone(), &disk)] {
            first.merge_table(second, NOW);
            assert_eq!(first, disk);
        }
    }

    #[test]
    fn a_full_table_fits_a_record_twice_and_has_room_again_after_the_expiries() {
        let mut table = TokenTable::default();
        let now = WallTime(u64::MAX / 2);
        for index in 0..MAX_TOKEN_COUNT {
            table.create_token(&create_request(&format!("{index:063}")), now).unwrap();
        }
        assert!(2 * table.encode_record().len() < understudy_arbiter::MAX_RECORD_BYTES);
        assert!(table.create_token(&create_request("last"), now).is_err());
        let (full_table, later) = (table.clone(), now + 2 * EXPIRY_MARGIN);
        table.create_token(&create_request("last"), later).unwrap();
        table.merge_table(&full_table, later);
        assert_eq!(table.0.len(), 1);
    }
}

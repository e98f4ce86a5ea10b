//! Times and retries calls of the operator API.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Result, anyhow};
use tokio::time::{sleep, timeout};

use crate::clock::read_wall_time;
use crate::recording::{Operation, OperationKind, Recording};

/// The attempts of an operation whose error is not transient, such as a lack of capacity.
const MAX_ATTEMPT_COUNT: u32 = 4;
/// The delay before a further attempt is up to this, times the number of attempts so far.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The limit on all attempts together.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(60);
/// Later errors are counted but not described.
const MAX_ERROR_COUNT: usize = 3;

/// The operations of one process. Their number is that of its matches, plus its churn.
#[derive(Default)]
pub struct OperationLog {
    operations: RefCell<Vec<Operation>>,
    errors: RefCell<Vec<String>>,
}

impl OperationLog {
    /// Runs and records `call`. Returns `None` if every attempt fails.
    pub async fn run_operation<T>(
        &self,
        kind: OperationKind,
        call: impl AsyncFn() -> Result<T>,
    ) -> Option<T> {
        let started_at = read_wall_time();
        let index = self.operations.borrow().len();
        let operation =
            Operation { kind, started_at, latency_microseconds: None, is_successful: false };
        self.operations.borrow_mut().push(operation);
        let run_attempts = async {
            for attempt_count in 1..MAX_ATTEMPT_COUNT {
                if let Ok(value) = call().await {
                    return Ok(value);
                }
                sleep(RETRY_DELAY.mul_f32(attempt_count as f32 * fastrand::f32())).await;
            }
            call().await
        };
        let result = (timeout(OPERATION_TIMEOUT, run_attempts).await)
            .unwrap_or_else(|_| Err(anyhow!("{kind:?}: timeout after {OPERATION_TIMEOUT:?}")));
        self.operations.borrow_mut()[index] = Operation {
            latency_microseconds: Some((read_wall_time() - started_at).as_micros() as u64),
            is_successful: result.is_ok(),
            ..operation
        };
        let mut errors = self.errors.borrow_mut();
        if let Some(error) = result.as_ref().err().filter(|_| errors.len() < MAX_ERROR_COUNT) {
            eprintln!("{error:#}");
            errors.push(format!("{error:#}"));
        }
        result.ok()
    }

    /// Moves the operations and the first errors into `recording`.
    pub fn move_operations(self, recording: &mut Recording) {
        recording.operations = self.operations.into_inner();
        recording.problems.extend(self.errors.into_inner());
    }
}

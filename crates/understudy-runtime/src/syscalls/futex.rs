//! The operations of the `futex` syscall.

use understudy_kernel::Errno;

use super::{Action, Arguments, EINVAL, ENOSYS, SUCCESS, SyscallResult};
use crate::clock::{ClockKind, Deadline};
use crate::executor::Executor;
use crate::futex::{ANY_BITS, FutexKey};
use crate::threads::{Wait, WaitKind};

const EAGAIN: Errno = Errno(libc::EAGAIN);
const FUTEX_LOCK_PI2: i32 = 13;

fn check_alignment(address: u64) -> Result<(), Errno> {
    if address.is_multiple_of(4) { Ok(()) } else { Err(EINVAL) }
}

/// Returns a count argument of a wake operation. Linux wakes one waiter even for a count below 1.
fn get_wake_count(argument: u64) -> u64 {
    (argument as i32).max(1) as u64
}

/// Returns the new value for `FUTEX_WAKE_OP`, and whether `old_value` satisfies its comparison.
fn evaluate_wake_operation(encoding: u32, old_value: i32) -> Result<(i32, bool), Errno> {
    let (operand, reference) = ((encoding << 8) as i32 >> 20, (encoding << 20) as i32 >> 20);
    let operand = if encoding >> 31 != 0 { 1 << (operand & 31) } else { operand };
    let new_value = match (encoding >> 28 & 7) as i32 {
        libc::FUTEX_OP_SET => operand,
        libc::FUTEX_OP_ADD => old_value.wrapping_add(operand),
        libc::FUTEX_OP_OR => old_value | operand,
        libc::FUTEX_OP_ANDN => old_value & !operand,
        libc::FUTEX_OP_XOR => old_value ^ operand,
        _ => return Err(ENOSYS),
    };
    let is_satisfied = match (encoding >> 24 & 15) as i32 {
        libc::FUTEX_OP_CMP_EQ => old_value == reference,
        libc::FUTEX_OP_CMP_NE => old_value != reference,
        libc::FUTEX_OP_CMP_LT => old_value < reference,
        libc::FUTEX_OP_CMP_LE => old_value <= reference,
        libc::FUTEX_OP_CMP_GT => old_value > reference,
        libc::FUTEX_OP_CMP_GE => old_value >= reference,
        _ => return Err(ENOSYS),
    };
    Ok((new_value, is_satisfied))
}

impl Executor<'_> {
    pub(super) fn handle_futex(&mut self, arguments: Arguments) -> SyscallResult {
        // `fourth` is the address of a timeout or a second count, depending on the operation.
        let [address, operation, value, fourth, second_address, last_value] = arguments;
        let (operation, last_value) = (operation as i32, last_value as u32);
        let uses_wall_clock = operation & libc::FUTEX_CLOCK_REALTIME != 0;
        let clock = if uses_wall_clock { ClockKind::Wall } else { ClockKind::Monotonic };
        check_alignment(address)?;
        self.task.threads.get_current_mut().wake_history.expected_value = value as u32;
        let is_shared = operation & libc::FUTEX_PRIVATE_FLAG == 0;
        let key = self.get_futex_key(address, is_shared);
        match operation & libc::FUTEX_CMD_MASK {
            libc::FUTEX_WAIT_BITSET | libc::FUTEX_WAKE_BITSET if last_value == 0 => Err(EINVAL),
            libc::FUTEX_WAIT => {
                let deadline = self.read_deadline(fourth, clock, false)?;
                self.check_futex_value(address, value as u32)?;
                self.wait_for_futex(key, ANY_BITS, WaitKind::Futex, deadline)
            }
            libc::FUTEX_WAIT_BITSET => {
                let deadline = self.read_deadline(fourth, clock, true)?;
                self.check_futex_value(address, value as u32)?;
                self.wait_for_futex(key, last_value, WaitKind::Futex, deadline)
            }
            libc::FUTEX_WAKE => {
                Ok(Action::Return(self.wake_futex(address, ANY_BITS, get_wake_count(value))))
            }
            libc::FUTEX_WAKE_BITSET => {
                Ok(Action::Return(self.wake_futex(address, last_value, get_wake_count(value))))
            }
            command @ (libc::FUTEX_REQUEUE
            | libc::FUTEX_CMP_REQUEUE
            | libc::FUTEX_CMP_REQUEUE_PI) => {
                let get_count = |count: u64| u64::try_from(count as i32).map_err(|_| EINVAL);
                let (wake_count, requeue_count) = (get_count(value)?, get_count(fourth)?);
                check_alignment(second_address)?;
                if command != libc::FUTEX_REQUEUE {
                    self.check_futex_value(address, last_value)?;
                }
                let second_key = self.get_futex_key(second_address, is_shared);
                if command == libc::FUTEX_CMP_REQUEUE_PI {
                    let count =
                        self.task.futexes.requeue_waiters(key, second_key, 1 + requeue_count);
                    self.grant_requeued_futex(second_address)?;
                    return Ok(Action::Return(count));
                }
                let woken_count = self.wake_futex(address, ANY_BITS, wake_count);
                let count = self.task.futexes.requeue_waiters(key, second_key, requeue_count);
                Ok(Action::Return(woken_count + count))
            }
            libc::FUTEX_WAKE_OP => {
                check_alignment(second_address)?;
                let old_value = self.memory.read_value(second_address)?;
                let (new_value, is_satisfied) = evaluate_wake_operation(last_value, old_value)?;
                self.memory.write_value(second_address, new_value)?;
                let mut count = self.wake_futex(address, ANY_BITS, get_wake_count(value));
                if is_satisfied {
                    count += self.wake_futex(second_address, ANY_BITS, get_wake_count(fourth));
                }
                Ok(Action::Return(count))
            }
            command @ (libc::FUTEX_LOCK_PI | FUTEX_LOCK_PI2) => {
                let clock = if command == libc::FUTEX_LOCK_PI { ClockKind::Wall } else { clock };
                let deadline = self.read_deadline(fourth, clock, true)?;
                match self.try_lock_futex(address)? {
                    true => SUCCESS,
                    false => self.wait_for_futex(key, ANY_BITS, WaitKind::FutexLock, deadline),
                }
            }
            libc::FUTEX_TRYLOCK_PI if self.try_lock_futex(address)? => SUCCESS,
            libc::FUTEX_TRYLOCK_PI => Err(EAGAIN),
            libc::FUTEX_UNLOCK_PI => self.unlock_futex(address).and(SUCCESS),
            libc::FUTEX_WAIT_REQUEUE_PI => {
                let deadline = self.read_deadline(fourth, clock, true)?;
                self.check_futex_value(address, value as u32)?;
                self.wait_for_futex(key, ANY_BITS, WaitKind::FutexLock, deadline)
            }
            _ => Err(ENOSYS),
        }
    }

    fn check_futex_value(&self, address: u64, expected: u32) -> Result<(), Errno> {
        if self.memory.read_value::<u32>(address)? == expected { Ok(()) } else { Err(EAGAIN) }
    }

    fn wait_for_futex(
        &mut self,
        key: FutexKey,
        bits: u32,
        kind: WaitKind,
        deadline: Option<Deadline>,
    ) -> SyscallResult {
        let thread = self.task.threads.get_current_mut();
        thread.wake_history.record_wait(thread.context.registers.rsp);
        self.task.futexes.add_waiter(key, bits, thread.id);
        Ok(Action::Block(Wait { kind, deadline }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_wake_operations_with_signed_and_shifted_operands() {
        let encode = |operation, operand, comparison, reference| {
            libc::FUTEX_OP(operation, operand, comparison, reference) as u32
        };
        let decrement = encode(libc::FUTEX_OP_ADD, -1, libc::FUTEX_OP_CMP_GT, -2);
        assert_eq!(evaluate_wake_operation(decrement, 5), Ok((4, true)));
        let shift = libc::FUTEX_OP_OR | libc::FUTEX_OP_OPARG_SHIFT;
        let set_bit = encode(shift, 4, libc::FUTEX_OP_CMP_EQ, 0);
        assert_eq!(evaluate_wake_operation(set_bit, 1), Ok((17, false)));
    }
}

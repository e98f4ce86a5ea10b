//! The syscall table. No syscall reaches the host: each is emulated here or by the descriptor half
//! of the virtual kernel, or it returns `ENOSYS` and is reported by name.

mod attributes;
mod children;
mod credentials;
mod futex;
mod memory;
mod process;
mod signals;
mod time;
mod timeouts;
mod wait;

use ::syscalls::Sysno;
pub use attributes::Attributes;
pub use time::CLOCK_TICKS_PER_SECOND;
use understudy_kernel::{Errno, IdKind, Outcome};
use understudy_protocol::files::FileRequest;

use crate::executor::Executor;
use crate::threads::{Wait, WaitKind};

const EINVAL: Errno = Errno(libc::EINVAL);
const ENOMEM: Errno = Errno(libc::ENOMEM);
const ENOSYS: Errno = Errno(libc::ENOSYS);
const EPERM: Errno = Errno(libc::EPERM);
const ESRCH: Errno = Errno(libc::ESRCH);

type Arguments = [u64; 6];

/// What happens to the calling thread after one attempt at a syscall.
#[derive(Debug)]
enum Action {
    /// The syscall returns this value.
    Return(u64),
    /// The syscall returns this value, and other threads run first if it is part of a polling loop.
    ReturnFromEmptyPoll(u64),
    Block(Wait),
    /// The process is suspended until the file result arrives.
    RequestFile(FileRequest),
    /// The handler has set the registers itself, or the thread is gone.
    Continue,
}

type SyscallResult = Result<Action, Errno>;

const SUCCESS: SyscallResult = Ok(Action::Return(0));

impl Executor<'_> {
    fn dispatch_syscall(&mut self, number: u32, arguments: Arguments) -> SyscallResult {
        let Some(syscall) = Sysno::new(number as usize) else {
            self.report_unsupported(&format!("syscall {number}"));
            return Err(ENOSYS);
        };
        let [first, second, third, fourth, ..] = arguments;
        let return_id = |id: u32| Ok(Action::Return(id.into()));
        match syscall {
            Sysno::brk => self.handle_brk(first),
            Sysno::mmap => self.handle_mmap(arguments),
            Sysno::munmap => self.handle_munmap(first, second),
            Sysno::mprotect => self.handle_mprotect(first, second, third),
            Sysno::pkey_mprotect if fourth as i32 == -1 => {
                self.handle_mprotect(first, second, third)
            }
            Sysno::mremap => self.handle_mremap(arguments),
            Sysno::madvise => self.handle_madvise(first, second, third as i32),
            Sysno::mincore => self.handle_mincore(first, second, third),
            Sysno::msync => self.handle_msync(first, second),
            Sysno::mlock | Sysno::mlock2 | Sysno::munlock => self.handle_mlock(first, second),
            Sysno::mlockall | Sysno::munlockall => SUCCESS,
            Sysno::membarrier => memory::handle_membarrier(first),
            Sysno::pkey_alloc => Err(Errno(libc::ENOSPC)),
            Sysno::pkey_mprotect | Sysno::pkey_free => Err(EINVAL),

            Sysno::clone => self.handle_clone(arguments),
            Sysno::clone3 => self.handle_clone3(first, second),
            Sysno::fork => self.handle_fork(0),
            Sysno::vfork => self.handle_fork(libc::CLONE_VM | libc::CLONE_VFORK),
            Sysno::wait4 | Sysno::waitid if !self.supports_child_processes() => {
                Err(Errno(libc::ECHILD))
            }
            Sysno::wait4 => self.handle_wait4(arguments),
            Sysno::waitid => self.handle_waitid(arguments),
            Sysno::execve => {
                self.handle_execveat([libc::AT_FDCWD as u64, first, second, third, 0, 0])
            }
            Sysno::execveat => self.handle_execveat(arguments),
            Sysno::exit => self.handle_exit_thread(first),
            Sysno::exit_group => self.handle_exit_group(first),
            Sysno::set_tid_address => self.handle_set_tid_address(first),
            Sysno::set_robust_list => self.handle_set_robust_list(first, second),
            Sysno::get_robust_list => self.handle_get_robust_list(first, second, third),
            Sysno::arch_prctl => self.handle_arch_prctl(first, second),
            Sysno::futex => self.handle_futex(arguments),
            Sysno::sched_yield => self.handle_sched_yield(),

            Sysno::rt_sigaction => self.handle_rt_sigaction(arguments),
            Sysno::rt_sigprocmask => self.handle_rt_sigprocmask(arguments),
            Sysno::rt_sigpending => self.handle_rt_sigpending(first, second),
            Sysno::rt_sigsuspend => self.handle_rt_sigsuspend(first, second),
            Sysno::rt_sigtimedwait => self.handle_rt_sigtimedwait(arguments),
            Sysno::rt_sigreturn => self.handle_rt_sigreturn(),
            Sysno::sigaltstack => self.handle_sigaltstack(first, second),
            Sysno::pause => signals::wait_for_handler(),
            Sysno::kill => self.handle_kill(first, second),
            Sysno::tkill => self.handle_tgkill(None, first, second),
            Sysno::tgkill => self.handle_tgkill(Some(first), second, third),
            Sysno::rt_sigqueueinfo => self.handle_sigqueue(first, None, second, third),
            Sysno::rt_tgsigqueueinfo => self.handle_sigqueue(first, Some(second), third, fourth),

            Sysno::clock_gettime => self.handle_clock_gettime(first, second),
            Sysno::clock_getres => self.handle_clock_getres(first, second),
            Sysno::gettimeofday => self.handle_gettimeofday(first, second),
            Sysno::time => self.handle_time(first),
            Sysno::times => self.handle_times(first),
            Sysno::getrusage => self.handle_getrusage(first, second),
            Sysno::clock_settime | Sysno::settimeofday => Err(EPERM),
            Sysno::nanosleep => {
                self.handle_clock_nanosleep([libc::CLOCK_MONOTONIC as u64, 0, first, second, 0, 0])
            }
            Sysno::clock_nanosleep => self.handle_clock_nanosleep(arguments),
            Sysno::alarm => self.handle_alarm(first),
            Sysno::getitimer => self.handle_getitimer(first, second),
            Sysno::setitimer => self.handle_setitimer(first, second, third),
            Sysno::timer_create => self.handle_timer_create(first, second, third),
            Sysno::timer_settime => self.handle_timer_settime(arguments),
            Sysno::timer_gettime => self.handle_timer_gettime(first, second),
            Sysno::timer_getoverrun => self.handle_timer_getoverrun(first),
            Sysno::timer_delete => self.handle_timer_delete(first),

            Sysno::getpid => return_id(self.get_process_id()),
            Sysno::getppid => return_id(self.task.process.parent_id),
            Sysno::gettid => return_id(self.task.threads.get_current_id()),
            Sysno::getpgrp => return_id(self.task.process.group_id),
            Sysno::getpgid => return_id(self.resolve_process(first)?.group_id),
            Sysno::getsid => return_id(self.resolve_process(first)?.session_id),
            Sysno::setpgid => self.handle_setpgid(first, second),
            Sysno::setsid => self.handle_setsid(),

            Sysno::getuid => return_id(self.get_credentials().user_ids.real),
            Sysno::geteuid => return_id(self.get_credentials().user_ids.effective),
            Sysno::getgid => return_id(self.get_credentials().group_ids.real),
            Sysno::getegid => return_id(self.get_credentials().group_ids.effective),
            Sysno::getresuid => self.handle_getresid(IdKind::User, arguments),
            Sysno::getresgid => self.handle_getresid(IdKind::Group, arguments),
            Sysno::setuid => self.handle_setid(IdKind::User, first),
            Sysno::setgid => self.handle_setid(IdKind::Group, first),
            Sysno::setreuid => self.handle_setreid(IdKind::User, arguments),
            Sysno::setregid => self.handle_setreid(IdKind::Group, arguments),
            Sysno::setresuid => self.handle_setresid(IdKind::User, arguments),
            Sysno::setresgid => self.handle_setresid(IdKind::Group, arguments),
            Sysno::setfsuid => self.handle_setfsid(IdKind::User, first),
            Sysno::setfsgid => self.handle_setfsid(IdKind::Group, first),
            Sysno::getgroups => self.handle_getgroups(first, second),
            Sysno::setgroups => self.handle_setgroups(first, second),
            Sysno::capget => self.handle_capget(first, second),
            Sysno::capset => self.handle_capset(first, second),
            Sysno::chroot | Sysno::sethostname => Err(EPERM),

            Sysno::personality => self.handle_personality(first),
            Sysno::uname => self.handle_uname(first),
            Sysno::sysinfo => self.handle_sysinfo(first),
            Sysno::getrandom => self.handle_getrandom(first, second, third),
            Sysno::getrlimit => self.handle_prlimit(0, first, 0, second),
            Sysno::setrlimit => self.handle_prlimit(0, first, second, 0),
            Sysno::prlimit64 => self.handle_prlimit(first, second, third, fourth),
            Sysno::prctl => self.handle_prctl(first, [second, third]),
            Sysno::getcpu => self.handle_getcpu(first, second),
            Sysno::getpriority => self.handle_getpriority(first, second),
            Sysno::setpriority => self.handle_setpriority(first, second, third),
            Sysno::ioprio_get if self.supports_child_processes() => {
                self.exchange_io_priority([first, second], None).map(|it| Action::Return(it.into()))
            }
            Sysno::ioprio_set if self.supports_child_processes() => {
                self.exchange_io_priority([first, second], Some(third as u16)).and(SUCCESS)
            }
            Sysno::sched_getaffinity => self.handle_sched_getaffinity(first, second, third),
            Sysno::sched_setaffinity => self.handle_sched_setaffinity(first, second, third),
            Sysno::sched_getscheduler | Sysno::sched_setparam => {
                self.resolve_process_id(first).and(SUCCESS)
            }
            Sysno::sched_setscheduler => self.handle_sched_setscheduler(first, second),
            Sysno::sched_getparam => self.handle_sched_getparam(first, second),
            Sysno::sched_get_priority_min => attributes::get_priority_bound(first, 1),
            Sysno::sched_get_priority_max => attributes::get_priority_bound(first, 99),

            // Libraries probe for these and do as well without them, so they are not reported.
            Sysno::rseq | Sysno::get_mempolicy | Sysno::set_mempolicy | Sysno::mbind => Err(ENOSYS),
            Sysno::pidfd_open | Sysno::pidfd_send_signal if self.supports_child_processes() => {
                Err(ENOSYS)
            }

            _ => self.forward_to_kernel(syscall, arguments),
        }
    }

    fn forward_to_kernel(&mut self, syscall: Sysno, arguments: Arguments) -> SyscallResult {
        match syscall {
            Sysno::ppoll => self.apply_temporary_mask(arguments[3], arguments[4])?,
            Sysno::epoll_pwait | Sysno::epoll_pwait2 => {
                self.apply_temporary_mask(arguments[4], arguments[5])?;
            }
            Sysno::pselect6 => {
                let [address, size] = self.memory.read_optional(arguments[5])?.unwrap_or([0; 2]);
                self.apply_temporary_mask(address, size)?;
            }
            _ => {}
        }
        let id = self.task.threads.get_current_id();
        let number = syscall.id().into();
        match self.call_kernel(|kernel, guest| kernel.handle_syscall(guest, id, number, arguments))
        {
            Some(Outcome::Done(result)) => {
                if result > 0 {
                    self.task.threads.get_current_mut().busy_wait.record_transfer();
                }
                Ok(Action::Return(result as u64))
            }
            // The temporary mask may be the only one under which the signal is ever delivered.
            Some(Outcome::EmptyPoll(_))
                if self.task.threads.get_current().signals.saved_mask.is_some()
                    && self.find_interrupting_action().is_some() =>
            {
                signals::wait_for_handler()
            }
            Some(Outcome::EmptyPoll(result)) => Ok(Action::ReturnFromEmptyPoll(result as u64)),
            Some(Outcome::Blocked { deadline }) => Ok(Action::Block(Wait {
                kind: WaitKind::Descriptor,
                deadline: deadline.map(Into::into),
            })),
            Some(Outcome::NeedsFile(request)) => Ok(Action::RequestFile(request)),
            None => {
                self.report_unsupported(syscall.name());
                Err(ENOSYS)
            }
        }
    }
}

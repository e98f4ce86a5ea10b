//! The table of syscalls that this crate handles.

use libc::{AT_FDCWD, AT_REMOVEDIR, AT_SYMLINK_NOFOLLOW};

use crate::buffers::{Buffers, Source};
use crate::context::Context;
use crate::duration::{TimeFormat, decode_millisecond_timeout};
use crate::failure::*;
use crate::fs::attributes::TimesFormat;
use crate::fs::resolve::{PathArgument, Target};
use crate::transfer::{decode_offset, decode_optional_offset};

impl Context<'_> {
    /// Runs the handler of syscall `number`, or returns `None` if there is none.
    pub fn dispatch_syscall(
        &mut self,
        number: i64,
        arguments: [u64; 6],
    ) -> SyscallResult<Option<usize>> {
        let integers = arguments.map(|argument| argument as i32);
        let descriptor = integers[0];
        // The path in one argument, relative to the working directory or to the preceding argument.
        let get_path =
            |index: usize| PathArgument { directory: AT_FDCWD, address: arguments[index] };
        let get_path_at = |index: usize| PathArgument {
            directory: integers[index - 1],
            address: arguments[index],
        };
        let get_buffer = || Buffers::new(arguments[1], arguments[2]);
        let path_target = Target::Path(get_path(0), 0);
        let link_target = Target::Path(get_path(0), AT_SYMLINK_NOFOLLOW);
        let file_target = Target::Descriptor(descriptor);

        let result = match number {
            libc::SYS_read => self.handle_read(descriptor, get_buffer(), None),
            libc::SYS_pread64 => {
                self.handle_read(descriptor, get_buffer(), decode_offset(arguments[3])?)
            }
            libc::SYS_write => self.handle_write(descriptor, Source::Guest(get_buffer()), None),
            libc::SYS_pwrite64 => self.handle_write(
                descriptor,
                Source::Guest(get_buffer()),
                decode_offset(arguments[3])?,
            ),
            libc::SYS_readv
            | libc::SYS_preadv
            | libc::SYS_preadv2
            | libc::SYS_writev
            | libc::SYS_pwritev
            | libc::SYS_pwritev2 => {
                let offset = match number {
                    libc::SYS_readv | libc::SYS_writev => None,
                    libc::SYS_preadv | libc::SYS_pwritev => decode_offset(arguments[3])?,
                    _ => decode_optional_offset(arguments[3], integers[5])?,
                };
                let buffers = Buffers::from_vectors(self.guest, arguments[1], arguments[2])?;
                match number {
                    libc::SYS_readv | libc::SYS_preadv | libc::SYS_preadv2 => {
                        self.handle_read(descriptor, buffers, offset)
                    }
                    _ => self.handle_write(descriptor, Source::Guest(buffers), offset),
                }
            }
            libc::SYS_sendfile => {
                self.copy_file_data((integers[1], arguments[2]), (descriptor, 0), arguments[3])
            }
            libc::SYS_copy_file_range => self.handle_copy_file_range(
                (descriptor, arguments[1]),
                (integers[2], arguments[3]),
                arguments[4],
            ),
            // EINVAL says that these files cannot be spliced, so callers copy with read and write.
            libc::SYS_splice | libc::SYS_tee => Err(EINVAL),
            libc::SYS_lseek => self.handle_lseek(descriptor, arguments[1] as i64, integers[2]),

            libc::SYS_close => self.close_with_linger(descriptor),
            libc::SYS_close_range => {
                self.handle_close_range(descriptor as u32, integers[1] as u32, integers[2] as u32)
            }
            libc::SYS_dup => self.kernel.duplicate_descriptor(descriptor, 0, 0),
            libc::SYS_dup2 => self.handle_dup2(descriptor, integers[1]),
            libc::SYS_dup3 => self.handle_dup3(descriptor, integers[1], integers[2]),
            libc::SYS_fcntl => self.handle_fcntl(descriptor, integers[1], arguments[2]),
            libc::SYS_ioctl => self.handle_ioctl(descriptor, integers[1] as u32, arguments[2]),

            libc::SYS_select | libc::SYS_pselect6 => {
                let format = if number == libc::SYS_select {
                    TimeFormat::Timeval
                } else {
                    TimeFormat::Timespec
                };
                self.use_updated_timeout(arguments[4], format, |context, timeout| {
                    context.handle_select(
                        integers[0],
                        [arguments[1], arguments[2], arguments[3]],
                        timeout,
                    )
                })
            }
            libc::SYS_poll => self.handle_poll(
                arguments[0],
                integers[1] as u32,
                decode_millisecond_timeout(integers[2]),
            ),
            libc::SYS_ppoll => {
                self.use_updated_timeout(arguments[2], TimeFormat::Timespec, |context, timeout| {
                    context.handle_poll(arguments[0], integers[1] as u32, timeout)
                })
            }
            libc::SYS_epoll_create if integers[0] <= 0 => Err(EINVAL),
            libc::SYS_epoll_create => self.kernel.handle_epoll_create(0),
            libc::SYS_epoll_create1 => self.kernel.handle_epoll_create(integers[0]),
            libc::SYS_epoll_ctl => {
                self.handle_epoll_ctl(descriptor, integers[1], integers[2], arguments[3])
            }
            libc::SYS_epoll_wait | libc::SYS_epoll_pwait => self.handle_epoll_wait(
                descriptor,
                arguments[1],
                integers[2],
                decode_millisecond_timeout(integers[3]),
            ),
            libc::SYS_epoll_pwait2 => {
                let timeout = self.read_timeout(arguments[3], TimeFormat::Timespec)?;
                self.handle_epoll_wait(descriptor, arguments[1], integers[2], timeout)
            }

            libc::SYS_pipe => self.handle_pipe(arguments[0], 0),
            libc::SYS_pipe2 => self.handle_pipe(arguments[0], integers[1]),
            libc::SYS_eventfd => self.kernel.handle_eventfd(integers[0] as u32, 0),
            libc::SYS_eventfd2 => self.kernel.handle_eventfd(integers[0] as u32, integers[1]),
            libc::SYS_timerfd_create => self.kernel.handle_timerfd_create(integers[0], integers[1]),
            libc::SYS_timerfd_settime => {
                self.handle_timerfd_settime(descriptor, integers[1], arguments[2], arguments[3])
            }
            libc::SYS_timerfd_gettime => self.handle_timerfd_gettime(descriptor, arguments[1]),
            libc::SYS_signalfd => self.handle_signalfd(descriptor, arguments[1], arguments[2], 0),
            libc::SYS_signalfd4 => {
                self.handle_signalfd(descriptor, arguments[1], arguments[2], integers[3])
            }
            libc::SYS_inotify_init => self.kernel.handle_inotify_init(0),
            libc::SYS_inotify_init1 => self.kernel.handle_inotify_init(integers[0]),
            libc::SYS_inotify_add_watch => {
                self.handle_inotify_add_watch(descriptor, get_path(1), integers[2] as u32)
            }
            libc::SYS_inotify_rm_watch => {
                self.kernel.handle_inotify_rm_watch(descriptor, integers[1])
            }

            libc::SYS_socket => self.handle_socket(integers[0], integers[1], integers[2]),
            libc::SYS_socketpair => {
                self.handle_socketpair(integers[0], integers[1], integers[2], arguments[3])
            }
            libc::SYS_bind => self.handle_bind(descriptor, arguments[1], integers[2]),
            libc::SYS_listen => self.handle_listen(descriptor),
            libc::SYS_accept => self.handle_accept(descriptor, arguments[1], arguments[2], 0),
            libc::SYS_accept4 => {
                self.handle_accept(descriptor, arguments[1], arguments[2], integers[3])
            }
            libc::SYS_connect => self.handle_connect(descriptor, arguments[1], integers[2]),
            libc::SYS_shutdown => self.handle_shutdown(descriptor, integers[1]),
            libc::SYS_getsockname => {
                self.handle_getsockname(descriptor, arguments[1], arguments[2])
            }
            libc::SYS_getpeername => {
                self.handle_getpeername(descriptor, arguments[1], arguments[2])
            }
            libc::SYS_getsockopt => self.handle_getsockopt(
                descriptor,
                (integers[1], integers[2]),
                arguments[3],
                arguments[4],
            ),
            libc::SYS_setsockopt => self.handle_setsockopt(
                descriptor,
                (integers[1], integers[2]),
                arguments[3],
                integers[4],
            ),
            libc::SYS_sendto => {
                self.handle_sendto(descriptor, get_buffer(), integers[3], arguments[4], integers[5])
            }
            libc::SYS_recvfrom => self.handle_recvfrom(
                descriptor,
                get_buffer(),
                integers[3],
                arguments[4],
                arguments[5],
            ),
            libc::SYS_sendmsg => self.handle_sendmsg(descriptor, arguments[1], integers[2]),
            libc::SYS_recvmsg => self.handle_recvmsg(descriptor, arguments[1], integers[2]),
            libc::SYS_sendmmsg => {
                self.handle_sendmmsg(descriptor, arguments[1], integers[2] as u32, integers[3])
            }
            libc::SYS_recvmmsg => self.handle_recvmmsg(
                descriptor,
                arguments[1],
                integers[2] as u32,
                integers[3],
                arguments[4],
            ),

            libc::SYS_open => self.handle_open(get_path(0), integers[1], integers[2] as u32),
            libc::SYS_openat => self.handle_open(get_path_at(1), integers[2], integers[3] as u32),
            libc::SYS_creat => self.handle_open(
                get_path(0),
                libc::O_CREAT | libc::O_WRONLY | libc::O_TRUNC,
                integers[1] as u32,
            ),
            libc::SYS_memfd_create => self.handle_memfd_create(arguments[0], integers[1] as u32),
            libc::SYS_getdents64 => self.handle_getdents(
                descriptor,
                Buffers::new(arguments[1], u64::from(integers[2] as u32)),
            ),
            libc::SYS_getcwd => self.handle_getcwd(arguments[0], arguments[1]),
            libc::SYS_chdir => {
                self.read_path(arguments[0]).and_then(|path| self.change_directory(&path))
            }
            libc::SYS_fchdir => self.handle_fchdir(descriptor),
            libc::SYS_umask => {
                Ok(std::mem::replace(&mut self.kernel.process.umask, integers[0] as u16 & 0o777)
                    .into())
            }

            libc::SYS_mkdir => self.handle_mkdir(get_path(0), integers[1] as u32),
            libc::SYS_mkdirat => self.handle_mkdir(get_path_at(1), integers[2] as u32),
            libc::SYS_mknod => self.handle_mknod(get_path(0), integers[1] as u32),
            libc::SYS_mknodat => self.handle_mknod(get_path_at(1), integers[2] as u32),
            libc::SYS_symlink => self.handle_symlink(arguments[0], get_path(1)),
            libc::SYS_symlinkat => self.handle_symlink(arguments[0], get_path_at(2)),
            libc::SYS_link => self.handle_link(get_path(0), get_path(1), 0),
            libc::SYS_linkat => self.handle_link(get_path_at(1), get_path_at(3), integers[4]),
            libc::SYS_unlink => self.handle_unlink(get_path(0), 0),
            libc::SYS_rmdir => self.handle_unlink(get_path(0), AT_REMOVEDIR),
            libc::SYS_unlinkat => self.handle_unlink(get_path_at(1), integers[2]),
            libc::SYS_rename => self.handle_rename(get_path(0), get_path(1), 0),
            libc::SYS_renameat => self.handle_rename(get_path_at(1), get_path_at(3), 0),
            libc::SYS_renameat2 => {
                self.handle_rename(get_path_at(1), get_path_at(3), integers[4] as u32)
            }
            libc::SYS_readlink => self.handle_readlink(get_path(0), arguments[1], integers[2]),
            libc::SYS_readlinkat => self.handle_readlink(get_path_at(1), arguments[2], integers[3]),

            libc::SYS_stat => self.handle_stat(path_target, arguments[1]),
            libc::SYS_lstat => self.handle_stat(link_target, arguments[1]),
            libc::SYS_fstat => self.handle_stat(file_target, arguments[1]),
            libc::SYS_newfstatat => {
                self.handle_stat(Target::Path(get_path_at(1), integers[3]), arguments[2])
            }
            libc::SYS_statx => {
                self.handle_statx(Target::Path(get_path_at(1), integers[2]), arguments[4])
            }
            libc::SYS_statfs => self.handle_statfs(path_target, arguments[1]),
            libc::SYS_fstatfs => self.handle_statfs(file_target, arguments[1]),
            libc::SYS_access => self.handle_access(path_target, integers[1]),
            libc::SYS_faccessat => self.handle_access(Target::Path(get_path_at(1), 0), integers[2]),
            libc::SYS_faccessat2 => {
                self.handle_access(Target::Path(get_path_at(1), integers[3]), integers[2])
            }
            libc::SYS_chmod => self.handle_chmod(path_target, integers[1] as u32),
            libc::SYS_fchmod => self.handle_chmod(file_target, integers[1] as u32),
            libc::SYS_fchmodat => {
                self.handle_chmod(Target::Path(get_path_at(1), 0), integers[2] as u32)
            }
            libc::SYS_fchmodat2 => {
                self.handle_chmod(Target::Path(get_path_at(1), integers[3]), integers[2] as u32)
            }
            libc::SYS_chown => self.handle_chown(path_target, integers[1], integers[2]),
            libc::SYS_lchown => self.handle_chown(link_target, integers[1], integers[2]),
            libc::SYS_fchown => self.handle_chown(file_target, integers[1], integers[2]),
            libc::SYS_fchownat => self.handle_chown(
                Target::Path(get_path_at(1), integers[4]),
                integers[2],
                integers[3],
            ),
            libc::SYS_utime => self.set_times(path_target, arguments[1], TimesFormat::Seconds),
            libc::SYS_utimes => self.set_times(path_target, arguments[1], TimesFormat::Timevals),
            libc::SYS_utimensat if arguments[1] == 0 => {
                self.set_times(file_target, arguments[2], TimesFormat::Timespecs)
            }
            libc::SYS_utimensat => self.set_times(
                Target::Path(get_path_at(1), integers[3]),
                arguments[2],
                TimesFormat::Timespecs,
            ),
            libc::SYS_getxattr
            | libc::SYS_setxattr
            | libc::SYS_listxattr
            | libc::SYS_removexattr => self.resolve_target(path_target).and(Err(EOPNOTSUPP)),
            libc::SYS_lgetxattr
            | libc::SYS_lsetxattr
            | libc::SYS_llistxattr
            | libc::SYS_lremovexattr => self.resolve_target(link_target).and(Err(EOPNOTSUPP)),
            libc::SYS_fgetxattr
            | libc::SYS_fsetxattr
            | libc::SYS_flistxattr
            | libc::SYS_fremovexattr => self.resolve_target(file_target).and(Err(EOPNOTSUPP)),

            libc::SYS_truncate => self.handle_truncate(get_path(0), arguments[1] as i64),
            libc::SYS_ftruncate => self.handle_ftruncate(descriptor, arguments[1] as i64),
            libc::SYS_fallocate => self.handle_fallocate(
                descriptor,
                integers[1],
                arguments[2] as i64,
                arguments[3] as i64,
            ),
            libc::SYS_flock => self.handle_flock(descriptor, integers[1]),
            // Written data is as durable as the match itself, so there is nothing to flush or prefetch.
            libc::SYS_fsync | libc::SYS_fdatasync => self.check_stored_file(descriptor, EINVAL),
            libc::SYS_fadvise64 | libc::SYS_sync_file_range => {
                self.check_stored_file(descriptor, ESPIPE)
            }
            libc::SYS_readahead | libc::SYS_syncfs => self.kernel.get_file(descriptor).map(|_| 0),
            libc::SYS_sync => Ok(0),
            _ => return Ok(None),
        };
        result.map(Some)
    }
}

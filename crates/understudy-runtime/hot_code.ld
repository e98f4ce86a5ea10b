/* Places the code that an ordinary step runs in one range, within the first huge page of the executable.
 *
 * A host has more match processes than its CPUs have address space identifiers, so a step starts
 * with an empty TLB and pays a page walk for each page of code (journal/step-cost.md). A pattern
 * selects the `.text` and the jump tables in `.rodata` of the functions whose mangled name matches.
 * One that matches nothing costs only speed. */
SECTIONS {
  .text.hot : {
    /* The step loop and the channel. */
    *(.[rt]*understudy_runtime4main*) *(.[rt]*ProcessChannel*) *(.[rt]*FrameWriter*)
    *(.[rt]*FrameReader*) *(.[rt]*decode_bytes*) *(.[rt]*SequenceDecoder*)
    *(.[rt]*Mode11get_process*) *(.[rt]*drop_in_place*log..Event*) *(.[rt]*try_take_varint*)
    *(.[rt]*serialize_bytes*) *(.[rt]*serialize_field*) *(.[rt]*understudy_protocol3ids*serialize*)
    *(.[rt]*Iterator8try_fold*) *(.[rt]*8run_step*) *(.[rt]*drop_in_place*StepStatus*)
    /* Threads, timers and the switch to the guest. */
    *(.[rt]*understudy_switch*) *(.[rt]*run_current_thread*) *(.[rt]*handle_syscall*) *(.[rt]*attempt_syscall*)
    *(.[rt]*run_until_stop*) *(.[rt]*begin_run*) *(.[rt]*finish_slices*) *(.[rt]*record_block*)
    *(.[rt]*should_end_between_slices*) *(.[rt]*record_update*) *(.[rt]*charge_syscall*)
    *(.[rt]*update_wake_origin*) *(.[rt]*11enter_guest*)
    *(.[rt]*11computation*) *(.[rt]*work_clock*) *libc.a:syscall.o(.text*)
    *(.[rt]*finish_syscall*) *(.[rt]*begin_wait*) *(.[rt]*forward_to_kernel*)
    *(.[rt]*apply_temporary_mask*) *(.[rt]*get_deliverable_mask*) *(.[rt]*find_moved_instruction*)
    *(.[rt]*get_next_timer*) *(.[rt]*get_current*) *(.[rt]*11wake_thread*) *(.[rt]*consume_slice*)
    *(.[rt]*wake_futex*) *(.[rt]*read_deadline*) *(.[rt]*read_clock*) *(.[rt]*find_clock*)
    *(.[rt]*handle_clock_gettime*) *(.[rt]*read_memory*)
    *(.[rt]*write_memory*) *(.[rt]*emit_output*) *(.[rt]*8get_time*)
    /* Waiting for descriptors. */
    *(.[rt]*apply_event*) *(.[rt]*finish_step*) *(.[rt]*advance_time*) *(.[rt]*wake_waiters*)
    *(.[rt]*end_wait*) *(.[rt]*add_waiter*) *(.[rt]*get_thread_wait*) *(.[rt]*pop_woken_thread*)
    *(.[rt]*wakes_on_input*) *(.[rt]*is_reachable_by_players*) *(.[rt]*get_readiness*)
    *(.[rt]*notify_watchers*) *(.[rt]*queue_epoll_item*) *(.[rt]*handle_epoll_wait*)
    *(.[rt]*handle_poll*) *(.[rt]*handle_select*) *(.[rt]*use_updated_timeout*)
    *(.[rt]*block_on_socket*) *(.[rt]*is_socket_writable*) *(.[rt]*count_unsent_bytes*)
    *(.[rt]*get_send_capacity*)
    /* Inputs and updates. */
    *(.[rt]*deliver_input*) *(.[rt]*find_player_socket*) *(.[rt]*select_socket*)
    *(.[rt]*select_player_addresses*) *(.[rt]*bind_implicitly*) *(.[rt]*decode_destination*)
    *(.[rt]*encode_address*) *(.[rt]*receive_message*) *(.[rt]*send_message*)
    *(.[rt]*send_whole_source*) *(.[rt]*handle_recvm*) *(.[rt]*handle_sendm*)
    *(.[rt]*11handle_read*) *(.[rt]*12handle_write*) *(.[rt]*consume_stream*)
    *(.[rt]*remove_message*) *(.[rt]*ByteQueue1*) *(.[rt]*Buffers11write_bytes*)
    *(.[rt]*Source10read_bytes*) *(.[rt]*described_message*) *(.[rt]*remove_datagram*)
    *(.[rt]*emit_update*) *(.[rt]*apply_input*) *(.[rt]*get_memory*) *(.[rt]*get_socket_file*)
    /* The variants of `memmove` that CPUs with AVX select. */
    *libc.a:memmove-avx-unaligned-erms.o(.text*) *libc.a:memmove-evex-unaligned-erms.o(.text*)
    *libc.a:memmove-avx512-unaligned-erms.o(.text*)
  }
} INSERT BEFORE .text;

/* Linux maps only a whole huge page as one. */
SECTIONS {
  .text.padding : { BYTE(0xcc); . = ALIGN(0x200000); }
} INSERT AFTER .iplt;

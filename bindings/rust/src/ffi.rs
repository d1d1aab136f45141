//! The calls of spanclock.h. The crate's public types have the layouts of its structs.

use std::os::raw::{c_char, c_int, c_void};

use crate::{Doubt, Id, Span, Utc};

pub const ID_TEXT_SIZE: usize = 46;
pub const NAME_SIZE: usize = 64;
pub const TOKEN_SIZE: usize = 128;

pub type Handle = *mut c_void;

/// The scope is a number here, which may be no `Scope`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Reading {
    pub span: Span,
    pub timescale: [u64; 4],
}

#[link(name = "spanclock")]
extern "C" {
    pub fn spanclock_open_scope(
        page: *const c_char,
        scope: *const c_char,
        out: &mut Handle,
    ) -> c_int;
    pub fn spanclock_close(clock: Handle);
    pub fn spanclock_strerror(error: c_int) -> *const c_char;
    pub fn spanclock_now(clock: Handle, out: &mut Span) -> c_int;
    pub fn spanclock_now_monotonic(clock: Handle, out: &mut Span) -> c_int;
    pub fn spanclock_now_utc(clock: Handle, out: &mut Utc) -> c_int;
    pub fn spanclock_wait_past(clock: Handle, time_ns: i64, timeout_ns: i64) -> c_int;
    pub fn spanclock_until_past(clock: Handle, time_ns: i64, out_ns: &mut i64) -> c_int;
    pub fn spanclock_set_limit(clock: Handle, limit_ns: i64) -> c_int;
    pub fn spanclock_doubtful(clock: Handle, out: &mut Doubt) -> c_int;

    pub fn spanclock_queue_open(clock: Handle, out: &mut Handle) -> c_int;
    pub fn spanclock_queue_push(queue: Handle, time_ns: i64, tag: u64) -> c_int;
    pub fn spanclock_queue_take(
        queue: Handle,
        tags: *mut u64,
        most: usize,
        timeout_ns: i64,
        count: &mut usize,
    ) -> c_int;
    pub fn spanclock_queue_cancel(queue: Handle, tag: u64) -> c_int;
    pub fn spanclock_queue_shutdown(queue: Handle);
    pub fn spanclock_queue_close(queue: Handle);

    pub fn spanclock_next_id(clock: Handle, out: &mut Id) -> c_int;
    pub fn spanclock_next_ids_after(
        clock: Handle,
        after_ns: i64,
        out: *mut Id,
        count: u64,
    ) -> c_int;
    pub fn spanclock_next_id_span_after(
        clock: Handle,
        after_ns: i64,
        id: &mut Id,
        span: &mut Span,
    ) -> c_int;
    pub fn spanclock_id_to_text(id: Id, out: &mut [u8; ID_TEXT_SIZE]) -> c_int;
    pub fn spanclock_id_from_text(text: *const c_char, out: &mut Id) -> c_int;
    pub fn spanclock_id_to_uuid(id: Id, out: &mut [u8; 16]) -> c_int;
    pub fn spanclock_id_from_uuid(uuid: &[u8; 16], out: &mut Id) -> c_int;

    pub fn spanclock_next_token(
        clock: Handle,
        after: Option<&[u8; TOKEN_SIZE]>,
        after_ns: i64,
        id: &mut Id,
        token: &mut [u8; TOKEN_SIZE],
    ) -> c_int;
    pub fn spanclock_convert(clock: Handle, token: &[u8; TOKEN_SIZE], out: &mut Span) -> c_int;

    pub fn spanclock_writer_open(clock: Handle, out: &mut Handle) -> c_int;
    pub fn spanclock_writer_begin(
        writer: Handle,
        after_ns: i64,
        id: &mut Id,
        span: &mut Span,
    ) -> c_int;
    pub fn spanclock_writer_end(writer: Handle, id: Id) -> c_int;
    pub fn spanclock_writer_watermark(writer: Handle, out_ns: &mut i64) -> c_int;
    pub fn spanclock_writer_close(writer: Handle);

    pub fn spanclock_open_fake(time_ns: i64, half_width_ns: i64, out: &mut Handle) -> c_int;
    pub fn spanclock_fake_set(clock: Handle, time_ns: i64) -> c_int;
    pub fn spanclock_fake_advance(clock: Handle, by_ns: i64) -> c_int;
    pub fn spanclock_fake_widen(clock: Handle, half_width_ns: i64) -> c_int;
    pub fn spanclock_fake_refuse(clock: Handle, error: c_int) -> c_int;
    pub fn spanclock_fake_begin_era(clock: Handle) -> c_int;
    pub fn spanclock_fake_add_scope(
        clock: Handle,
        scope: c_int,
        name: *const c_char,
        offset_ns: i64,
        half_width_ns: i64,
        out: &mut Handle,
    ) -> c_int;

    pub fn spanclock_read(clock: Handle, out: &mut Reading) -> c_int;
    pub fn spanclock_read_all(clock: Handle, out: &mut [Reading; 3]) -> c_int;
    pub fn spanclock_timescale_to_text(timescale: &[u64; 4], out: &mut [u8; NAME_SIZE]) -> c_int;
    pub fn spanclock_scope_name(clock: Handle, scope: c_int, out: &mut [u8; NAME_SIZE]) -> c_int;

    pub fn spanclock_remote_open_scope(
        config: *const c_char,
        scope: *const c_char,
        out: &mut Handle,
        reason: *mut u8,
        reason_size: u64,
    ) -> c_int;
    pub fn spanclock_remote_read(remote: Handle, timeout_ns: i64, out: &mut Reading) -> c_int;
    pub fn spanclock_remote_now_utc(remote: Handle, timeout_ns: i64, out: &mut Utc) -> c_int;
    pub fn spanclock_remote_next_id(remote: Handle, timeout_ns: i64, out: &mut Id) -> c_int;
    pub fn spanclock_remote_next_token(
        remote: Handle,
        after: Option<&[u8; TOKEN_SIZE]>,
        timeout_ns: i64,
        id: &mut Id,
        token: &mut [u8; TOKEN_SIZE],
    ) -> c_int;
    pub fn spanclock_remote_wait_past(remote: Handle, time_ns: i64, timeout_ns: i64) -> c_int;
    pub fn spanclock_remote_close(remote: Handle);
}

/// What a call wrote, up to its final zero.
pub fn text_of(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes.split(|&byte| byte == 0).next().unwrap_or_default()).into_owned()
}

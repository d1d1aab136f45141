package spanclock

/*
#include <spanclock/spanclock.h>
#include "calls.h"

// By value, as in spanclock.go.
typedef struct { char text[SPANCLOCK_TOKEN_SIZE]; } token_text;
typedef struct { spanclock_id id; token_text token; int error; } stamped;
static stamped next_token(uintptr_t *clock, _Bool follows, token_text after, int64_t after_ns) {
  stamped s = {0};
  s.error = spanclock_go_leave(spanclock_next_token(
      spanclock_go_enter(clock), follows ? after.text : NULL, after_ns, &s.id, s.token.text));
  return s;
}
static stamped remote_token(spanclock_remote *remote, _Bool follows, token_text after, int64_t timeout_ns) {
  stamped s = {0};
  s.error = spanclock_remote_next_token(remote, follows ? after.text : NULL, timeout_ns, &s.id,
                                        s.token.text);
  return s;
}
typedef struct { spanclock_span bounds; int error; } converted;
static converted convert(uintptr_t *clock, token_text token) {
  converted c = {0};
  c.error = spanclock_go_leave(spanclock_convert(spanclock_go_enter(clock), token.text, &c.bounds));
  return c;
}
*/
import "C"

import (
	"bytes"
	"strings"
	"time"
	"unsafe"
)

// A Token is an ID, and the text that carries its time and timescale to another service.
type Token struct {
	ID   ID
	Text string
}

func bytesOf(token *C.token_text) []byte {
	return (*[C.SPANCLOCK_TOKEN_SIZE]byte)(unsafe.Pointer(token))[:]
}

// toTokenText leaves out a text with a zero in it, and cuts a long one. The library refuses both.
func toTokenText(text string) (token C.token_text) {
	if !strings.Contains(text, "\x00") {
		copy(bytesOf(&token), text)
	}
	return token
}

// NextToken is as Next, with the ID's token.
func (s *Sequence) NextToken() (Token, error) { return s.nextToken(false, "") }

// NextTokenAfter is the same, and above the token after, which must be of the clock's scope.
func (s *Sequence) NextTokenAfter(after string) (Token, error) { return s.nextToken(true, after) }

func (s *Sequence) nextToken(follows bool, after string) (Token, error) {
	token, err := toToken(C.next_token(s.clock.entry(), C._Bool(follows), toTokenText(after), C.int64_t(s.last)))
	if err == nil {
		s.last = token.ID.Time
	}
	return token, err
}

// NextToken is as NextID, with the ID's token.
func (r *RemoteClock) NextToken(timeout time.Duration) (Token, error) {
	return r.nextToken(false, "", timeout)
}

// NextTokenAfter is the same, and above the token after, which must be of the clock's scope.
func (r *RemoteClock) NextTokenAfter(after string, timeout time.Duration) (Token, error) {
	return r.nextToken(true, after, timeout)
}

func (r *RemoteClock) nextToken(follows bool, after string, timeout time.Duration) (Token, error) {
	return ask(r, timeout, func(slice C.int64_t) (Token, error) {
		return toToken(C.remote_token(r.handle, C._Bool(follows), toTokenText(after), slice))
	})
}

func toToken(next C.stamped) (Token, error) {
	if err := toError(next.error); err != nil {
		return Token{}, err
	}
	text := bytesOf(&next.token)
	return Token{toID(next.id), string(text[:bytes.IndexByte(text, 0)])}, nil
}

// Convert gives bounds on this scope's time, at the instant of a token from any of the host's scopes.
func (c *Clock) Convert(token string) (Span, error) {
	result := C.convert(c.entry(), toTokenText(token))
	return toSpan(result.bounds), toError(result.error)
}

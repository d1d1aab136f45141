// Copies find each other by a label in the initial image of their thread-local storage. A symbol
// wouldn't do, since programs and plug-ins hide those, nor would an ELF note, which patchelf moves.

#include "library/reader/thread_state.h"

#include <dlfcn.h>
#include <link.h>

#include <bit>
#include <csignal>
#include <cstring>
#include <span>

// Static thread-local storage saves each id a call, but glibc has room for only a few late loads.
// So only libspanclock.so asks for it, which a process loads once.
#ifdef SPANCLOCK_STATIC_TLS
#define SPANCLOCK_TLS_MODEL "initial-exec"
#define SPANCLOCK_TLS_IS_STATIC true
#else
#define SPANCLOCK_TLS_MODEL "local-dynamic"
#define SPANCLOCK_TLS_IS_STATIC false
#endif

namespace sc {
namespace {

using Signature = std::array<char, 16>;
constexpr Signature kSignature{"Spanclock TLS 1"};

// Copies of different releases read it, so it must never change.
struct Label {
  Signature signature;
  decltype(StateHome::find) find;
  bool tls_is_static;
};

ThreadState& own_state();

[[gnu::used, gnu::tls_model(SPANCLOCK_TLS_MODEL)]] constinit thread_local struct {
  Label label{kSignature, own_state, SPANCLOCK_TLS_IS_STATIC};
  ThreadState state;
} per_thread;

ThreadState& own_state() { return per_thread.state; }

const Label* label_in(const dl_phdr_info& object) {
  const std::span segments(object.dlpi_phdr, object.dlpi_phnum);
  const auto image = std::ranges::find(segments, PT_TLS, &ElfW(Phdr)::p_type);
  if (image == segments.end()) return nullptr;
  return static_cast<const Label*>(memmem(std::bit_cast<void*>(object.dlpi_addr + image->p_vaddr),
                                          image->p_filesz, &kSignature, sizeof kSignature));
}

// A program or a shared object that holds the library.
struct Copy {
  decltype(StateHome::find) find = nullptr;
  const char* file = "";  // empty for the program
  bool tls_is_static = false;
};

// Ahead of the program's own constructors, which may take ids.
[[gnu::constructor(101)]] void find_home() {
  std::pair<Copy, Copy> first_and_own;
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t /*size*/, void* out) {
        const Label* label = label_in(*object);
        if (label == nullptr) return 0;
        auto& [first, own] = *static_cast<std::pair<Copy, Copy>*>(out);
        own = {label->find, object->dlpi_name, label->tls_is_static || *object->dlpi_name == '\0'};
        if (first.find == nullptr) first = own;
        return own.find == own_state ? 1 : 0;
      },
      &first_and_own);
  const auto& [first, own] = first_and_own;
  if (own.find != own_state) return;  // another copy is in the same file

  // Later copies may use this one's state, and later handlers of SIGBUS its handler.
  if (*own.file != '\0') dlopen(own.file, RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE);
  state_home.find = first.find;
  if (first.tls_is_static)
    state_home.offset = std::bit_cast<intptr_t>(&first.find()) -
                        std::bit_cast<intptr_t>(__builtin_thread_pointer());
}

}  // namespace

constinit StateHome state_home{own_state};

void admit_bus_errors_slowly() {
  thread_state().admits_bus_errors = true;
  sigset_t bus_error;
  sigemptyset(&bus_error);
  sigaddset(&bus_error, SIGBUS);
  pthread_sigmask(SIG_UNBLOCK, &bus_error, nullptr);
}

}  // namespace sc

// Copies find each other by an ELF note. A symbol wouldn't do: programs and plug-ins hide those.

#include "library/reader/thread_state.h"

#include <dlfcn.h>
#include <link.h>

#include <bit>
#include <cstring>
#include <span>

// Static thread-local storage saves each id a call, but glibc has room for only a few late loads.
// So only libspanclock.so asks for it, which a process loads once.
#ifdef SPANCLOCK_STATIC_TLS
#define SPANCLOCK_TLS_MODEL "initial-exec"
#define SPANCLOCK_TLS_IS_STATIC "1"
#else
#define SPANCLOCK_TLS_MODEL "local-dynamic"
#define SPANCLOCK_TLS_IS_STATIC "0"
#endif

namespace sc {
namespace {

[[gnu::used]] ThreadState& own_state() asm("sc_own_thread_state");

ThreadState& own_state() {
  [[gnu::tls_model(SPANCLOCK_TLS_MODEL)]] static constinit thread_local ThreadState state;
  return state;
}

struct Note {
  ElfW(Nhdr) header;
  std::array<char, 12> name;
  int32_t to_own_state;  // from this field
  uint32_t tls_is_static;
};

asm(R"(
  .pushsection .note.spanclock, "a", %note
  .balign 4
  .long 10, 8, 1
  .asciz "Spanclock"
  .balign 4
  .long sc_own_thread_state - .
  .long )" SPANCLOCK_TLS_IS_STATIC R"(
  .popsection)");

const Note* note_in(const dl_phdr_info& object) {
  static constexpr Note kStart{{10, 8, 1}, {"Spanclock"}};
  for (const auto& segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    if (segment.p_type != PT_NOTE) continue;
    if (const void* found = memmem(std::bit_cast<void*>(object.dlpi_addr + segment.p_vaddr),
                                   segment.p_memsz, &kStart, offsetof(Note, to_own_state)))
      return static_cast<const Note*>(found);
  }
  return nullptr;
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
        const Note* note = note_in(*object);
        if (note == nullptr) return 0;
        const auto find = std::bit_cast<decltype(Copy::find)>(
            std::bit_cast<intptr_t>(&note->to_own_state) + note->to_own_state);
        auto& [first, own] = *static_cast<std::pair<Copy, Copy>*>(out);
        own = {find, object->dlpi_name, note->tls_is_static != 0 || *object->dlpi_name == '\0'};
        if (first.find == nullptr) first = own;
        return find == own_state ? 1 : 0;
      },
      &first_and_own);
  const auto& [first, own] = first_and_own;
  if (own.find != own_state) return;  // the program was linked without its notes

  // Later copies may use this one's state, and later handlers of SIGBUS its handler.
  if (*own.file != '\0') dlopen(own.file, RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE);
  state_home.find = first.find;
  if (first.tls_is_static)
    state_home.offset = std::bit_cast<intptr_t>(&first.find()) -
                        std::bit_cast<intptr_t>(__builtin_thread_pointer());
}

}  // namespace

constinit StateHome state_home{own_state};

}  // namespace sc

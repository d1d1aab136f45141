// Any bytes as an id's text or UUID. Whatever is accepted gives the same bytes again, and the two
// forms sort as their ids do.

#include <fuzzer/FuzzedDataProvider.h>
#include <spanclock/spanclock.h>
#include <strings.h>

#include <array>

#include "common/base/check.h"

namespace sc {
namespace {

struct Forms {
  spanclock_id id{};
  std::array<char, SPANCLOCK_ID_TEXT_SIZE> text{};
  std::array<uint8_t, SPANCLOCK_UUID_SIZE> uuid{};
};

Forms forms_of(spanclock_id id) {
  Forms forms{id};
  spanclock_id from_text{};
  spanclock_id from_uuid{};
  check(spanclock_id_to_text(id, forms.text.data()) == SPANCLOCK_OK &&
            spanclock_id_to_uuid(id, forms.uuid.data()) == SPANCLOCK_OK &&
            spanclock_id_from_text(forms.text.data(), &from_text) == SPANCLOCK_OK &&
            spanclock_id_from_uuid(forms.uuid.data(), &from_uuid) == SPANCLOCK_OK &&
            spanclock_id_compare(id, from_text) == 0 && spanclock_id_compare(id, from_uuid) == 0,
        "an id survives both forms");
  return forms;
}

// A valid one, or what a few changed bytes make of that.
Forms drawn(FuzzedDataProvider& input) {
  Forms forms = forms_of({input.ConsumeIntegralInRange<int64_t>(0, INT64_MAX),
                          input.ConsumeIntegral<uint64_t>() >> 10});
  const Forms valid = forms;
  const auto spoil = [&](auto& bytes, size_t size) {
    const auto at = input.ConsumeIntegralInRange<size_t>(0, size - 1);
    input.ConsumeData(&bytes.at(at), input.ConsumeIntegralInRange<size_t>(0, size - at));
  };
  spoil(forms.text, forms.text.size() - 1);
  spoil(forms.uuid, forms.uuid.size());
  if (spanclock_id id{}; spanclock_id_from_text(forms.text.data(), &id) == SPANCLOCK_OK)
    check(strcasecmp(forms_of(id).text.data(), forms.text.data()) == 0, "an id has one text");
  if (spanclock_id id{}; spanclock_id_from_uuid(forms.uuid.data(), &id) == SPANCLOCK_OK)
    check(forms_of(id).uuid == forms.uuid, "an id has one UUID");
  return valid;
}

}  // namespace
}  // namespace sc

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const sc::Forms one = sc::drawn(input);
  const sc::Forms two = sc::drawn(input);
  const bool lower = spanclock_id_compare(one.id, two.id) < 0;
  sc::check((one.text < two.text) == lower && (one.uuid < two.uuid) == lower,
            "the forms sort as the ids do");
  return 0;
}

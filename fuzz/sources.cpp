// The target that reads an archive's list of sources.
#include "common/base/text.h"
#include "fuzz/targets.h"
#include "inquiry/intake/arrears.h"

namespace meshtime::fuzz {

void sources(ByteView input) {
  std::vector<inquiry::Provenance> lines;
  for (const std::string& line : inquiry::split_text(as_text(input), '\n'))
    lines.push_back(inquiry::parse_source(line));
  const inquiry::Arrears arrears(lines);
  for (DeviceId device = 0; device < 4; ++device) (void)arrears.of_journal(device);
  (void)inquiry::Arrears::lines_of_joining(lines, {arrears, inquiry::Arrears(std::vector{lines.front()})});
  (void)inquiry::Arrears::lines_of_loss(lines, {}, {});
}

}  // namespace meshtime::fuzz

// Commands that ask a device the time.
#include "command.h"

namespace meshtime::cli {

void add_time_commands(Commands& /*commands*/) {}

}  // namespace meshtime::cli

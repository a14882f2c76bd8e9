# shellcheck shell=bash
# Sourced with $config_directory set. Exports the URLs and credentials that the clients need.

# The gateway-only nodes, or else the first node of each machine, unless the caller has set the URLs.
if [[ -z ${WINTRAIL_URL:-} ]]; then
  mapfile -t gateway_files < <(grep -l '^gateway_only = true' "${config_directory:?}"/node-*/config.toml)
  ((${#gateway_files[@]} > 0)) || gateway_files=("$config_directory"/node-*/config.toml)
  WINTRAIL_URL=$(grep -h ^advertise_url "${gateway_files[@]}" | cut -d '"' -f 2 | sort -V | sort -su -t : -k 2,2V | paste -sd ,)
fi
WINTRAIL_TOKEN=$(<"$config_directory/admin.token")
export WINTRAIL_URL WINTRAIL_TOKEN WINTRAIL_CA_FILE=$config_directory/ca.pem

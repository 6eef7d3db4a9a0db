package rules

import (
	"strings"
	"testing"
)

func TestAnAddressOrEntityThatNoCallHasIsWarnedOf(t *testing.T) {
	for isSlip, conditions := range map[bool][]string{
		true: {
			`context.ip == ip("10.0.0.0/8")`, `[ip("192.0.2.1"), ip("10.0.0.0/8")].contains(context.ip)`, `ip("10.0.0.0/8").isInRange(context.ip)`,
			`context.ip == ip("::ffff:a00:1")`, `context.ip.isInRange(ip("::ffff:a00:0/104"))`,
			`resource == Resource::"/admin"`, `resource in Resource::"/admin"`,
			`principal == Tenant::"acme"`, `Tenant::"acme" == principal`, `resource in Tenant::"acme"`, `principal is Tenant`, `principal in Tenant::"*"`,
		},
		false: {
			`context.ip == ip("10.0.0.1")`, `context.ip == ip("10.0.0.1/32")`, `[ip("::1")].contains(context.ip)`, `ip("10.0.0.1").isInRange(context.ip)`,
			`context.ip.isInRange(ip("10.0.0.0/8"))`, `context.ip.isInRange(ip("::/0"))`, `context.ip.isInRange(ip("::ffff:0:0/95"))`, `context.ip.isIpv6()`, `context.ip.isLoopback()`,
			`resource == Resource::"call"`, `resource is Resource`, `principal is Key in Tenant::"acme"`, `principal in [Tenant::"a", Tenant::"b"]`, `action in [Action::"PUT"]`,
		},
	} {
		for _, condition := range conditions {
			report, err := Check("forbid (principal, action, resource) when { " + condition + " };")
			if err != nil || (report.Warning != "") != isSlip {
				t.Errorf("%s: the warning is %q, and the error %v", condition, report.Warning, err)
			}
		}
	}
}

func TestAKeyHostOrPathThatNoCallHasIsWarnedOf(t *testing.T) {
	const id = "3f6c1b0e9a7d4c25b8e1f0a2d4c6e8b0"
	for isSlip, conditions := range map[bool][]string{
		true: {
			`principal == Key::"` + strings.ToUpper(id) + `"`, `principal in [Key::"a-secret"]`, `principal != Key::"` + id[:30] + `"`,
			`resource.host == "API.example.com"`, `"api.example.com:443" == resource.host`, `resource.host like "*.example.com:443"`,
			`["a.example.com", "b.example.com."].contains(resource.host)`, `resource.host like "https://*"`,
			`resource.path == "/a%20b"`, `resource.path like "a*"`, `resource.path == ""`, `resource.path like "/a?b=*"`, `resource.path like "/a//*"`, `resource.path like "*/../*"`,
		},
		false: {
			`principal == Key::"` + id + `"`, `resource.host == ""`, `resource.host == "[::1]"`, `resource.host like "[2001:db8:*"`, `resource.host like "*.example.*"`,
			`resource.path == "/"`, `resource.path == "/a b/é/"`, `resource.path like "*"`, `resource.path like "*.json"`, `resource.path like "/a/.*"`, `resource.path like "/*/*/"`,
			`resource.hasTag("a") && resource.getTag("a") == "A%20"`,
		},
	} {
		for _, condition := range conditions {
			report, err := Check("forbid (principal, action, resource) when { " + condition + " };")
			if err != nil || (report.Warning != "") != isSlip || strings.Contains(report.Warning, "a-secret") {
				t.Errorf("%s: the warning is %q, and the error %v", condition, report.Warning, err)
			}
		}
	}
}
